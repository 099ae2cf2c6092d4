package dev.hawser.replication.wal;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import java.util.List;

/**
 * One change to one group's log, which is kept whole or not at all.
 *
 * @param truncateFrom the first index to drop before the entries are appended, or {@link #KEEP_ALL}
 */
record LogRecord(int group, HardState state, long truncateFrom, List<Entry> entries) {
    static final long KEEP_ALL = 0;

    void write(ByteWriter out) {
        state.write(out.writeVarint(group));
        Entry.writeAll(entries, out.writeVarint(truncateFrom));
    }

    static LogRecord read(ByteReader in) {
        return new LogRecord(in.readInt(), HardState.read(in), Position.readIndex(in), Entry.readAll(in));
    }
}
