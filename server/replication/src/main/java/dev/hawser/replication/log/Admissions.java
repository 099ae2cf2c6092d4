package dev.hawser.replication.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** For each server, the last {@link Operation.Admit} in a log that names it.  */
public record Admissions(Map<Integer, Position> entries) {
    public static final Admissions NONE = new Admissions(Map.of());

    public Admissions {
        entries = Map.copyOf(entries);
    }

    /** Tells whether another run of the server has rejoined, or begun to, after this position. */
    public boolean isReplaced(int server, Position since) {
        return since.isBefore(entries.getOrDefault(server, Position.START));
    }

    /** Returns the admissions of the log that has this entry too. */
    public Admissions after(Entry entry) {
        if (!(entry.operation() instanceof Operation.Admit admit)) {
            return this;
        }
        Map<Integer, Position> next = new HashMap<>(entries);
        admit.servers().forEach(server -> next.put(server, entry.position()));
        return new Admissions(next);
    }

    public void write(ByteWriter out) {
        out.writeVarint(entries.size());
        new TreeMap<>(entries).forEach((server, entry) -> entry.write(out.writeVarint(server)));
    }

    public static Admissions read(ByteReader in) {
        Map<Integer, Position> entries = new HashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            entries.put(in.readInt(), Position.read(in));
        }
        return new Admissions(entries);
    }
}
