package dev.hawser.bench.floor;

import dev.hawser.bench.floor.Wire.Kind;
import dev.hawser.bench.floor.Wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A writer's connection to the responder that plays the leader. One thread at a time may use it. */
public final class FloorProbe implements AutoCloseable {
    private static final int CLOCK_READINGS = 50;

    /** One moment, by this machine's {@link System#nanoTime} and by the responder's. */
    public record ClockReading(long localNanos, long remoteNanos) {
        /** Converts a local moment near this reading and a later one. Two readings allow for a clock that runs fast. */
        public long toRemote(long nanos, ClockReading later) {
            double pace = (double) (later.remoteNanos - remoteNanos) / (later.localNanos - localNanos);
            return remoteNanos + Math.round((nanos - localNanos) * pace);
        }
    }

    private final String leader;
    private final Wire wire;
    private long commits;

    /** Takes the {@code host:port} of each replica's responder, the leader's first. */
    public FloorProbe(List<String> replicas) {
        leader = replicas.get(0);
        try {
            wire = Wire.dial(leader);
        } catch (IOException failure) {
            throw explained(failure);
        }
        ask(new Message(Kind.LEAD, 0, String.join("\n", replicas.subList(1, replicas.size()))));
    }

    /** Makes one handoff, and returns how many nanoseconds it took. */
    public long handOff() {
        long startNanos = System.nanoTime();
        ask(new Message(Kind.COMMIT, ++commits, ""));
        return System.nanoTime() - startNanos;
    }

    /** Reads the responder's clock several times, and keeps the quickest. It is wrong by half that round trip at most. */
    public ClockReading readClock() {
        var best = new ClockReading(0, 0);
        long quickestNanos = Long.MAX_VALUE;
        for (int i = 0; i < CLOCK_READINGS; i++) {
            long startNanos = System.nanoTime();
            long remoteNanos = ask(new Message(Kind.CLOCK, 0, "")).number();
            long tookNanos = System.nanoTime() - startNanos;
            if (tookNanos < quickestNanos) {
                quickestNanos = tookNanos;
                best = new ClockReading(startNanos + tookNanos / 2, remoteNanos);
            }
        }
        return best;
    }

    @Override
    public void close() {
        try {
            wire.close();
        } catch (IOException failure) {
            throw explained(failure);
        }
    }

    private Message ask(Message question) {
        try {
            wire.send(question);
            return wire.receive();
        } catch (IOException failure) {
            throw explained(failure);
        }
    }

    private UncheckedIOException explained(IOException failure) {
        return new UncheckedIOException(
                "Cannot measure the floor through " + leader + ". Is 'hawser bench floor' running beside every store?",
                failure);
    }
}
