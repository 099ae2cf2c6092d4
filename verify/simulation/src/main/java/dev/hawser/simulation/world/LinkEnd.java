package dev.hawser.simulation.world;

import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link, and the messages on their way from it. As with TCP, they wait while the path is cut or the other
 * end is not reading, and that is what congests the sender.
 */
final class LinkEnd implements Link {
    private static final long RETRY_MICROS = Micros.ofMillis(40);

    final SimulatedProcess process;
    private final Links links;
    private final Timeline timeline;
    private final Loop loop;
    private final boolean isDialler;
    private final Deque<Packet> outgoing = new ArrayDeque<>();
    private @Nullable Listener listener;
    private @Nullable LinkEnd peer;
    private boolean open = true;
    private boolean reading = true;
    private boolean congested;
    private boolean swallowing;
    private boolean pumping;
    private long outgoingBytes;

    /** A message, or with none, the end of the stream. */
    private record Packet(long dueMicros, byte @Nullable [] message) {
        int size() {
            return message == null ? 0 : message.length;
        }
    }

    LinkEnd(Links links, SimulatedProcess process, Loop loop, boolean isDialler) {
        this.links = links;
        this.timeline = process.timeline;
        this.process = process;
        this.loop = loop;
        this.isDialler = isDialler;
        process.onEnd(hostSurvives -> {
            if (hostSurvives) {
                close();
            } else {
                open = false;
                swallowing = true;
            }
        });
    }

    @Override
    public void send(byte[] message) {
        if (open) {
            links.sent(process.host(), peerHost().orElse("?"), isDialler, message);
            process.charge(message);
            outgoingBytes += message.length;
            congested |= outgoingBytes > links.congestedBytes;
            enqueue(message);
        }
    }

    @Override
    public boolean isCongested() {
        return congested;
    }

    @Override
    public void setReading(boolean reading) {
        this.reading = reading;
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            // What the kernel had not yet taken is lost.
            while (outgoing.size() > 1 && outgoingBytes > links.congestedBytes) {
                outgoingBytes -= outgoing.removeLast().size();
            }
            enqueue(null);
        }
    }

    boolean isOpen() {
        return open;
    }

    Optional<String> peerHost() {
        return Optional.ofNullable(peer).map(end -> end.process.host());
    }

    void setListener(Listener listener) {
        this.listener = listener;
    }

    void join(LinkEnd other) {
        peer = other;
        pumpSoon();
    }

    void reset() {
        blackHole(Direction.BOTH_WAYS);
        lose("the connection was reset");
        LinkEnd other = peer;
        if (other != null) {
            timeline.after(links.delayMicros(), () -> other.lose("the connection was reset"));
        }
    }

    void blackHole(Direction direction) {
        swallowing |= direction != Direction.INWARDS;
        if (peer != null) {
            peer.swallowing |= direction != Direction.OUTWARDS;
        }
    }

    void lose(String reason) {
        tell(hearer -> {
            open = false;
            hearer.onClosed(reason);
        });
    }

    private void tell(Consumer<Listener> news) {
        loop.execute(() -> {
            if (open) {
                news.accept(Objects.requireNonNull(listener));
            }
        });
    }

    private void enqueue(byte @Nullable [] message) {
        long delayMicros = links.delayMicros(process.host(), peerHost().orElse("?"));
        outgoing.add(new Packet(timeline.nowMicros() + delayMicros, message));
        pumpSoon();
    }

    private void pumpSoon() {
        Packet next = outgoing.peek();
        LinkEnd to = peer;
        if (!pumping && next != null && to != null) {
            pumping = true;
            transfer(next, next.size(), to);
        }
    }

    /** A long message goes in steps, so that the rest of it is fast once the throttle has been lifted. */
    private void transfer(Packet packet, int bytesLeft, LinkEnd to) {
        long micros = links.transferMicros(process.host(), to.process.host(), bytesLeft);
        int stepBytes = micros == 0 ? 0 : (int) Math.max(1, bytesLeft * RETRY_MICROS / micros);
        if (micros > RETRY_MICROS) {
            timeline.after(micros * stepBytes / bytesLeft, () -> {
                showBytes(to);
                transfer(packet, bytesLeft - stepBytes, to);
            });
        } else {
            timeline.after(Math.max(micros, packet.dueMicros() - timeline.nowMicros()), () -> pump(to));
        }
    }

    /** Shows the other end that a message is arriving, which takes long on a throttled link. */
    private void showBytes(LinkEnd to) {
        if (!swallowing
                && to.reading
                && to.listener != null
                && links.network.reaches(process.host(), to.process.host())) {
            to.tell(Listener::onBytes);
        }
    }

    private void pump(LinkEnd to) {
        if (swallowing || !to.open) {
            return;
        }
        if (!to.reading
                || to.process.pauseLeftMicros() > 0
                || !links.network.reaches(process.host(), to.process.host())) {
            timeline.after(RETRY_MICROS, () -> pump(to));
            return;
        }
        Packet packet = outgoing.remove();
        byte[] message = packet.message();
        if (message == null) {
            to.lose("the other end closed the connection");
        } else {
            to.tell(hearer -> {
                to.process.charge(message);
                hearer.onMessage(message);
            });
        }
        outgoingBytes -= packet.size();
        if (congested && outgoingBytes <= links.congestedBytes / 2) {
            loop.execute(this::announceDrained);
        }
        pumping = false;
        pumpSoon();
    }

    private void announceDrained() {
        if (open && congested && outgoingBytes <= links.congestedBytes / 2) {
            congested = false;
            Objects.requireNonNull(listener).onDrained();
        }
    }
}
