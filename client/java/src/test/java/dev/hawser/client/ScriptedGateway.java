package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The far end of a client's links. It welcomes and answers probes by itself, and leaves all else to the test. */
final class ScriptedGateway implements Dialer {
    static final long CLUSTER = 77;

    final List<String> dialled = new ArrayList<>();
    final Set<String> down = new HashSet<>();
    final Set<String> frozen = new HashSet<>();
    /** The addresses at which another script answers. */
    final Map<String, ScriptedGateway> others = new HashMap<>();

    final List<byte[]> linkMessages = new ArrayList<>();
    List<String> advertised = List.of();
    List<Integer> unavailable = List.of();
    boolean answering = true;
    boolean congested;
    boolean urgent;
    /** Whether each probe is also named by an empty frame, which keeps the view's age low. */
    boolean keepsViewFresh;

    /** Whether it says that it has nothing beyond the view, when it is asked for an excerpt. */
    boolean answersExcerptsEmpty;

    /** What the client's next send throws. */
    @Nullable
    Error failsNextSend;

    /** The logged time that its pulses name. */
    long time = 50;

    long lastProbe;
    long roundTripMillis;

    /** The part of the round trip for which a pulse says that it has been held. */
    long pulseHeldMillis;

    private final ManualLoop loop;
    private final List<ToGateway> heard = new ArrayList<>();
    private @Nullable ScriptedLink current;
    private long view;

    ScriptedGateway(ManualLoop loop) {
        this.loop = loop;
    }

    @Override
    public Link dial(String address, Link.Listener listener) {
        ScriptedGateway other = others.get(address);
        if (other != null) {
            return other.dial(address, listener);
        }
        dialled.add(address);
        var link = new ScriptedLink(address, listener);
        current = link;
        if (down.contains(address)) {
            link.open = false;
            loop.execute(() -> listener.onClosed("connection refused"));
        }
        return link;
    }

    /** Sends the messages as one, and lets the client react. */
    void send(ToProcess... messages) {
        link().deliver(messages);
        loop.settle();
    }

    boolean isLinked() {
        return current != null && current.open;
    }

    void breakLink() {
        link().open = false;
        link().listener.onClosed("reset");
        loop.settle();
    }

    void drain() {
        congested = false;
        link().listener.onDrained();
        loop.settle();
    }

    /** Removes and returns what has been heard of one kind. */
    <M extends ToGateway> List<M> takeAll(Class<M> kind) {
        loop.settle();
        List<M> taken = heard.stream().filter(kind::isInstance).map(kind::cast).toList();
        heard.removeIf(kind::isInstance);
        return taken;
    }

    <M extends ToGateway> M take(Class<M> kind) {
        List<M> taken = takeAll(kind);
        assertThat(taken).as(kind.getSimpleName()).hasSize(1);
        return taken.get(0);
    }

    private void afterRoundTrip(Runnable answer) {
        if (roundTripMillis == 0) {
            loop.execute(answer);
        } else {
            loop.schedule(1_000 * roundTripMillis, answer);
        }
    }

    private ScriptedLink link() {
        return Objects.requireNonNull(current);
    }

    private final class ScriptedLink implements Link {
        final String address;
        final Link.Listener listener;
        boolean open = true;

        ScriptedLink(String address, Link.Listener listener) {
            this.address = address;
            this.listener = listener;
        }

        void deliver(ToProcess... messages) {
            var out = new ByteWriter();
            for (ToProcess message : messages) {
                message.write(out);
                view = message instanceof ToProcess.FrameEnd end ? end.view() : view;
            }
            if (open) {
                listener.onMessage(out.toArray());
            }
        }

        @Override
        public void send(byte[] bytes) {
            Error failure = failsNextSend;
            if (failure != null) {
                failsNextSend = null;
                throw failure;
            }
            if (!open || frozen.contains(address)) {
                return;
            }
            linkMessages.add(bytes);
            for (var in = new ByteReader(bytes); in.hasMore(); ) {
                ToGateway message = ToGateway.read(in);
                heard.add(message);
                if (message instanceof ToGateway.Hello && answering) {
                    loop.execute(() -> deliver(new ToProcess.Welcome(CLUSTER, 0, 50, advertised)));
                } else if (message instanceof ToGateway.AskExcerpt && answering && answersExcerptsEmpty) {
                    loop.execute(() -> deliver(new ToProcess.Excerpt(List.of())));
                } else if (message instanceof ToGateway.Probe probe && answering) {
                    lastProbe = probe.number();
                    afterRoundTrip(() -> deliver(
                            new ToProcess.Pulse(probe.number(), time, unavailable, 1_000 * pulseHeldMillis, 0)));
                    if (keepsViewFresh) {
                        loop.execute(() -> deliver(new ToProcess.FrameEnd(view, probe.number())));
                    }
                }
            }
        }

        @Override
        public boolean isCongested() {
            return congested;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void setUrgent(boolean isUrgent) {
            urgent = isUrgent;
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
