package dev.hawser.replication.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** For each server, the index of the last {@link Operation.Admit} in a log that names it. */
public record Admissions(Map<Integer, Long> indexes) {
    public static final Admissions NONE = new Admissions(Map.of());

    /** Stands for the index that admitted a founder's first run, which comes before every entry. */
    public static final long FOUNDER = (1L << 60) - 1;

    public Admissions {
        indexes = Map.copyOf(indexes);
    }

    /** Tells whether another run of the server has rejoined, or begun to, since the entry at this index admitted one. */
    public boolean isReplaced(int server, long admittedIndex) {
        return (admittedIndex == FOUNDER ? 0 : admittedIndex) < indexOf(server);
    }

    /** Returns the index of the server's last admission, or 0. */
    public long indexOf(int server) {
        return indexes.getOrDefault(server, 0L);
    }

    /** Returns the admissions of the log that has this entry too. */
    public Admissions after(Entry entry) {
        if (!(entry.operation() instanceof Operation.Admit admit)) {
            return this;
        }
        Map<Integer, Long> next = new HashMap<>(indexes);
        admit.servers().forEach(server -> next.put(server, entry.index()));
        return new Admissions(next);
    }

    public void write(ByteWriter out) {
        out.writeVarint(indexes.size());
        new TreeMap<>(indexes)
                .forEach((server, index) -> out.writeVarint(server).writeVarint(index));
    }

    public static Admissions read(ByteReader in) {
        Map<Integer, Long> indexes = new HashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            indexes.put(in.readInt(), Position.readIndex(in));
        }
        return new Admissions(indexes);
    }
}
