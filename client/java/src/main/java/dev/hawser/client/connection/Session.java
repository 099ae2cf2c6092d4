package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.PacketReader;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;

/**
 * One link to one gateway: its hello, and the judgement of whether it still works. The main session is one, and so is each candidate for
 * the next. Its owner counts the ticks, and sends the probes.
 *
 * <p>Silence is counted in ticks, not in time. A process that was paused then finds that one tick has passed, and reads
 * what has arrived meanwhile before it blames the gateway.
 */
final class Session implements Link.Listener {

    /** Hears nothing more once the session is closed. */
    interface Listener {
        void onMessage(Session from, ToProcess message);

        void onLost(Session lost, String why);

        /** Some packet has come, which need not be a sign of life. */
        default void onHeard() {}

        default void onSignOfLife() {}

        default void onDrained() {}
    }

    private final String address;
    private final ToGateway.Hello hello;
    private final int deadTicks;
    private final Link link;
    private final Outbox outbox;
    private final PacketReader reader = new PacketReader();
    private final int welcomePatienceTicks;
    private Listener listener;
    private String token;
    private boolean welcomed;
    private boolean closed;
    private int ageTicks;
    private int silentTicks;
    private int frameStartTick = -1;

    Session(
            Loop loop,
            Dialer dialer,
            String address,
            ToGateway.Hello hello,
            int patienceTicks,
            int deadTicks,
            Listener listener) {
        this.listener = listener;
        this.deadTicks = deadTicks;
        this.address = address;
        this.hello = hello;
        this.token = hello.token();
        this.welcomePatienceTicks = patienceTicks;
        link = dialer.dial(address, this);
        outbox = new Outbox(loop, link);
        link.send(hello.encode());
    }

    String address() {
        return address;
    }

    ToGateway.Hello hello() {
        return hello;
    }

    /** Gives all further news to another listener, also the rest of a packet that is being read. */
    void handTo(Listener next) {
        listener = next;
    }

    boolean isWelcomed() {
        return welcomed;
    }

    int ageTicks() {
        return ageTicks;
    }

    boolean isInsideFrame() {
        return frameStartTick >= 0;
    }

    boolean isCongested() {
        return link.isCongested();
    }

    void setUrgent(boolean urgent) {
        link.setUrgent(urgent);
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
        return ++silentTicks >= (welcomed ? deadTicks : welcomePatienceTicks);
    }

    void close() {
        closed = true;
        link.close();
    }

    @Override
    public void onMessage(byte[] bytes) {
        if (!closed) {
            listener.onHeard();
        }
        for (ToProcess message : reader.read(bytes)) {
            if (closed) {
                return;
            } else if (message instanceof ToProcess.AskReceipt) {
                giveReceipt();
            } else if (message instanceof ToProcess.PacketPart) {
                // Pulses queue behind long replies, and those come to an end if the way to the gateway is cut.
                if (welcomed) {
                    onSignOfLife();
                }
                continue;
            }
            if (!welcomed && !(message instanceof ToProcess.Goodbye)) {
                ByteReader.require(message instanceof ToProcess.Welcome, "a session starts with a welcome");
                welcomed = true;
                onSignOfLife();
            } else if (isSignOfLife(message)) {
                onSignOfLife();
            }
            listener.onMessage(this, message);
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
        } else if (message instanceof ToProcess.Pulse || message instanceof ToProcess.Committed) {
            return true;
        }
        return false;
    }

    private void onSignOfLife() {
        silentTicks = 0;
        listener.onSignOfLife();
    }

    @Override
    public void onDrained() {
        listener.onDrained();
    }

    @Override
    public void onClosed(String reason) {
        if (!closed) {
            listener.onLost(this, reason);
        }
    }
}
