package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.PacketReader;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import org.jspecify.annotations.Nullable;

/**
 * One link to one gateway, and the judgement of whether it still works.
 *
 * <p>Silence is counted in ticks, not in time. A process that was paused then finds that one tick has passed, and reads
 * what has arrived meanwhile before it blames the gateway.
 */
final class Session implements Link.Listener {
    /** A link that has been silent for this long is dropped: 1.5 s. */
    static final int DEAD_LINK_TICKS = 6;

    final String address;
    private final Connection connection;
    private final Link link;
    private final Outbox outbox;
    private final PacketReader reader = new PacketReader();
    private final int welcomePatienceTicks;
    private String token;
    private @Nullable Move move;
    private boolean welcomed;
    private boolean closed;
    private int ageTicks;
    private int silentTicks;
    private int frameStartTick = -1;

    Session(Connection connection, Loop loop, Dialer dialer, String address, ToGateway.Hello hello, int patienceTicks) {
        this.connection = connection;
        this.address = address;
        this.token = hello.token();
        this.welcomePatienceTicks = patienceTicks;
        link = dialer.dial(address, this);
        outbox = new Outbox(loop, link);
        link.send(hello.encode());
    }

    boolean isWelcomed() {
        return welcomed;
    }

    int ageTicks() {
        return ageTicks;
    }

    boolean isCongested() {
        return link.isCongested();
    }

    void send(byte[] message) {
        outbox.add(message);
    }

    void giveReceipt() {
        send(reader.receipt().encode());
    }

    void flush() {
        outbox.flush();
    }

    void renew(String latestToken) {
        if (!latestToken.equals(token)) {
            token = latestToken;
            send(new ToGateway.Renew(token).encode());
        }
    }

    /** Counts a tick, and tells whether the gateway has now been silent for too long. */
    boolean tickAndIsDead() {
        ageTicks++;
        return ++silentTicks >= (welcomed ? DEAD_LINK_TICKS : welcomePatienceTicks);
    }

    /** Starts the search for this session's successor, which ends with the session. */
    void begin(Move next) {
        endMove();
        move = next;
        next.tryNext();
    }

    void tickMove() {
        if (move != null) {
            move.tick();
        }
    }

    void close() {
        closed = true;
        link.close();
        endMove();
    }

    private void endMove() {
        if (move != null) {
            move.cancel();
            move = null;
        }
    }

    @Override
    public void onMessage(byte[] bytes) {
        connection.onHeard();
        for (ToProcess message : reader.read(bytes)) {
            if (closed) {
                return;
            } else if (message instanceof ToProcess.AskReceipt) {
                giveReceipt();
            }
            if (!welcomed && !(message instanceof ToProcess.Goodbye)) {
                ByteReader.require(message instanceof ToProcess.Welcome, "a session starts with a welcome");
                welcomed = true;
                onSignOfLife();
            } else if (isSignOfLife(message)) {
                onSignOfLife();
            }
            connection.onMessage(this, message);
        }
    }

    /** Frames alone prove nothing, as they keep coming when only the way to the gateway is cut. */
    private boolean isSignOfLife(ToProcess message) {
        if (message instanceof ToProcess.FramePart || message instanceof ToProcess.Fragment) {
            frameStartTick = frameStartTick < 0 ? ageTicks : frameStartTick;
            // Pulses queue behind a frame that is large for its link.
            return ageTicks > frameStartTick + 1;
        } else if (message instanceof ToProcess.FrameEnd) {
            frameStartTick = -1;
        } else if (message instanceof ToProcess.Pulse) {
            return true;
        }
        return false;
    }

    private void onSignOfLife() {
        silentTicks = 0;
        connection.onSignOfLife();
    }

    @Override
    public void onDrained() {
        connection.onDrained();
    }

    @Override
    public void onClosed(String reason) {
        connection.abandon(this, reason);
    }
}
