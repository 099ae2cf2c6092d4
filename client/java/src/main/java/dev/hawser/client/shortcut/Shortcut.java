package dev.hawser.client.shortcut;

import dev.hawser.client.connection.Outbox;
import dev.hawser.client.view.Intake;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A second session, with the gateway on a leader's server. It gets only the frames that its own turns and commits wait for,
 * so it is silent while it has no <i>errand</i>: a turn or an attempt that was sent this way and is not over.
 *
 * <p>Each of its frames starts at the end of the last, or at a view that the process has said it has. Every frame is either
 * applied or ends the shortcut, so none starts beyond the received view.
 */
final class Shortcut implements Link.Listener {
    private static final int IDLE_TICKS_PER_PROBE = 8;
    private static final int WELCOME_PATIENCE_TICKS = 12;
    private static final int IDLE_PATIENCE_TICKS = 6;

    /** The main session is at hand, so an errand does not wait long for a gateway that has fallen silent. */
    private static final int BUSY_PATIENCE_TICKS = 2;

    /** What is held while a frame is incomplete, here or in the main session. */
    private static final int MAX_HELD_BYTES = 8 << 20;

    /** How often a waiting turn says how far the main session has got. The grant's frame repeats the rest. */
    private static final long TELL_GAP_MICROS = Micros.ofMillis(100);

    final String address;
    final Set<TxId> errands = new LinkedHashSet<>();

    private final Shortcuts owner;
    private final Loop loop;
    private final Intake intake;
    private final Link link;
    private final Outbox outbox;
    private final long cluster;
    private final Deque<ToProcess> held = new ArrayDeque<>();
    private final List<Section> frame = new ArrayList<>();
    private String token;
    private boolean welcomed;
    private boolean ready;
    private boolean closed;
    private long heldBytes;
    private long probes;
    private boolean probeOut;
    private int ticksSinceProbe;
    private long knownView;
    private long knownAtMicros;

    Shortcut(Shortcuts owner, Loop loop, Dialer dialer, Intake intake, String address, ToGateway.Hello hello) {
        this.owner = owner;
        this.loop = loop;
        this.intake = intake;
        this.address = address;
        cluster = hello.cluster();
        token = hello.token();
        knownView = hello.view();
        link = dialer.dial(address, this);
        outbox = new Outbox(loop, link);
        link.send(hello.encode());
    }

    /** Tells whether the gateway has all the open shares and hears their leaders, so that a turn would not wait for it. */
    boolean isReady() {
        return ready && !link.isCongested();
    }

    void ask(ToGateway.AskTurn ask) {
        errands.add(ask.id());
        tellView();
        send(ask.encode());
    }

    void send(byte[] message) {
        outbox.add(message);
    }

    void flush() {
        outbox.flush();
    }

    void afterMainFrame() {
        passOn();
        if (!errands.isEmpty() && loop.nowMicros() - knownAtMicros >= TELL_GAP_MICROS) {
            tellView();
        }
    }

    private void tellView() {
        knownAtMicros = loop.nowMicros();
        if (intake.received() > knownView) {
            knownView = intake.received();
            send(new ToGateway.Have(knownView).encode());
        }
    }

    void tick(String latestToken) {
        ticksSinceProbe++;
        if (!welcomed || probeOut) {
            if (ticksSinceProbe >= patienceTicks()) {
                owner.onFailed(this, "it does not answer");
            }
            return;
        }
        if (!latestToken.equals(token)) {
            token = latestToken;
            send(new ToGateway.Renew(token).encode());
        }
        if (!ready || !errands.isEmpty() || ticksSinceProbe >= IDLE_TICKS_PER_PROBE) {
            probe();
        }
    }

    private int patienceTicks() {
        if (!welcomed) {
            return WELCOME_PATIENCE_TICKS;
        }
        return errands.isEmpty() ? IDLE_PATIENCE_TICKS : BUSY_PATIENCE_TICKS;
    }

    private void probe() {
        probeOut = true;
        ticksSinceProbe = 0;
        send(new ToGateway.Probe(++probes).encode());
    }

    void close() {
        closed = true;
        held.clear();
        link.close();
    }

    @Override
    public void onMessage(byte[] bytes) {
        heldBytes += bytes.length;
        for (var in = new ByteReader(bytes); in.hasMore() && !closed; ) {
            take(ToProcess.read(in));
        }
        passOn();
        if (heldBytes > MAX_HELD_BYTES) {
            owner.onFailed(this, "its frame is too large");
        }
    }

    private void take(ToProcess message) {
        if (message instanceof ToProcess.Goodbye goodbye) {
            owner.onFailed(this, goodbye.problem().text());
        } else if (!welcomed) {
            ByteReader.require(
                    message instanceof ToProcess.Welcome welcome && welcome.cluster() == cluster,
                    "a shortcut starts with a welcome to the same cluster");
            welcomed = true;
            probe();
        } else if (message instanceof ToProcess.Pulse pulse) {
            probeOut = false;
            owner.onPulse();
            ready = pulse.unavailable().isEmpty();
            if (!ready && !errands.isEmpty()) {
                owner.onFailed(this, "it cannot reach some of the open shares");
            }
        } else if (!(message instanceof ToProcess.Gateways)) {
            held.add(message);
        }
    }

    /** Keeps the order in which messages came, so that a grant is never acted on ahead of its frame. */
    private void passOn() {
        while (!held.isEmpty() && !intake.isInMainFrame()) {
            ToProcess message = held.remove();
            if (message instanceof ToProcess.FramePart part) {
                collect(part.section());
            } else if (message instanceof ToProcess.FrameEnd end) {
                knownView = Math.max(knownView, end.view());
                knownAtMicros = loop.nowMicros();
                intake.onShortcutFrame(frame, end.view());
                frame.clear();
                owner.afterFrame(this);
            } else {
                owner.onAnswer(message);
            }
        }
        if (held.isEmpty() && frame.isEmpty()) {
            heldBytes = 0;
        }
    }

    private void collect(Section section) {
        if (section.kind() == Section.Kind.ENTRIES) {
            frame.add(section);
        } else {
            owner.onFailed(this, "its entries do not reach back to the process's view");
        }
    }

    @Override
    public void onDrained() {}

    @Override
    public void onClosed(String reason) {
        owner.onFailed(this, reason);
    }
}
