package dev.hawser.client.view;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The log entries that lead from one view to a later one, still encoded. It is broken when part of the way came as a
 * net change or a fresh copy, when its commits do not explain what {@linkplain DoubtsOnTrail doubts} do on the way, or when it would grow past its limit.
 */
public final class Trail {
    private static final int MAX_BYTES = 8 << 20;
    private static final int OVERHEAD_BYTES = 64;

    private final List<Stretch> stretches = new ArrayList<>();
    private long bytes;
    private boolean broken;

    /** Some consecutive entries of one share. */
    public record Stretch(String share, Slice entries) {
        public void forEachEntry(Consumer<LogEntry> action) {
            for (ByteReader in = entries.reader(); in.hasMore(); ) {
                action.accept(LogEntry.read(in));
            }
        }
    }

    public void addAll(Trail later) {
        if (later.broken) {
            breakOff();
        }
        later.stretches.forEach(this::add);
    }

    void add(Stretch stretch) {
        if (broken) {
            return;
        }
        // A slice keeps the whole message alive that it came in.
        byte[] message = stretch.entries.array();
        boolean counted = !stretches.isEmpty()
                && stretches.get(stretches.size() - 1).entries.array() == message;
        bytes += OVERHEAD_BYTES + (counted ? 0 : message.length);
        stretches.add(stretch);
    }

    /** Breaks the trail if it has grown too long to be kept waiting. */
    public void limit() {
        if (bytes > MAX_BYTES) {
            breakOff();
        }
    }

    void breakOff() {
        broken = true;
        stretches.clear();
        bytes = 0;
    }

    public boolean touchesAShareOf(View view) {
        for (Stretch stretch : stretches) {
            if (view.holds(stretch.share)) {
                return true;
            }
        }
        return false;
    }

    public boolean isBroken() {
        return broken;
    }

    public List<Stretch> stretches() {
        return stretches;
    }
}
