package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.offline.Archive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Takes the history of all that a recovery replays or decides. That may be far larger than the heap, so it goes straight to a file, in
 * pieces for {@link CarriedHistory}. Each block comes after the number of its group.
 */
public final class OfflineHistory {
    private static final int PIECE_BYTES = 1 << 20;

    private final Archive.Sink pieces;
    private final long timeOfDayMicros;
    private final ByteWriter piece = new ByteWriter();
    private final Map<Integer, List<HeldBlocks>> recorded = new TreeMap<>();

    public OfflineHistory(Archive.Sink pieces, long timeOfDayMicros) {
        this.pieces = pieces;
        this.timeOfDayMicros = timeOfDayMicros;
    }

    /** Returns the time of day of the recovery's own batches. */
    public long timeOfDayMicros() {
        return timeOfDayMicros;
    }

    /** Returns a recorder that throws {@code UncheckedIOException} if the file fails. */
    public Recorder recorderOf(int group) {
        return new Recorder(group, new Recorder.Sink() {
            @Override
            public void add(Block block) {
                HeldBlocks.of(group, block.summary())
                        .joinTo(recorded.computeIfAbsent(group, unused -> new ArrayList<>()));
                block.write(piece.writeVarint(group));
                if (piece.size() >= PIECE_BYTES) {
                    flush();
                }
            }

            @Override
            public void endBatch() {}
        });
    }

    /** Returns what it has taken since the last call. */
    public List<HeldBlocks> takeRecorded() {
        List<HeldBlocks> all = recorded.values().stream().flatMap(List::stream).toList();
        recorded.clear();
        return all;
    }

    public void flush() {
        try {
            if (piece.size() > 0) {
                pieces.accept(piece.takeArray());
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
