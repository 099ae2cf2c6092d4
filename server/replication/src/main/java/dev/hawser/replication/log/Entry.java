package dev.hawser.replication.log;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One step of a group's log. */
public record Entry(int term, long index, Operation operation) {
    /** About what an entry costs in the heap beside its command. */
    private static final int OVERHEAD_BYTES = 64;

    private enum Kind {
        NOOP,
        PART,
        LAST_PART,
        MEMBERS,
        ADMIT
    }

    public Position position() {
        return new Position(term, index);
    }

    /** Returns the size that limits count it as. */
    public int sizeBytes() {
        return OVERHEAD_BYTES + (operation instanceof Operation.Part part ? part.bytes().length : 0);
    }

    public static long sizeBytes(List<Entry> entries) {
        long bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.sizeBytes();
        }
        return bytes;
    }

    /** Writes entries with consecutive indexes. */
    public static void writeAll(List<Entry> entries, ByteWriter out) {
        out.writeRaw(writeAllButTail(entries, out));
    }

    /** Writes the same, but stops before the command of the last entry, and returns that. It is empty if there is none. */
    public static byte[] writeAllButTail(List<Entry> entries, ByteWriter out) {
        out.writeVarint(entries.size());
        if (!entries.isEmpty()) {
            out.reserve(Math.toIntExact(sizeBytes(entries.subList(0, entries.size() - 1))));
            out.writeVarint(entries.get(0).index);
        }
        byte[] tail = {};
        for (Entry entry : entries) {
            out.writeRaw(tail).writeVarint(entry.term);
            tail = entry.operation instanceof Operation.Part part ? part.bytes() : new byte[0];
            if (entry.operation instanceof Operation.Part part) {
                out.writeEnum(part.last() ? Kind.LAST_PART : Kind.PART).writeVarint(tail.length);
            } else if (entry.operation instanceof Members members) {
                members.write(out.writeEnum(Kind.MEMBERS));
            } else if (entry.operation instanceof Operation.Admit admit) {
                out.writeEnum(Kind.ADMIT).writeInts(admit.servers());
            } else {
                out.writeEnum(Kind.NOOP);
            }
        }
        return tail;
    }

    public static List<Entry> readAll(ByteReader in) {
        int count = in.readInt();
        if (count == 0) {
            return List.of();
        }
        long firstIndex = Position.readIndex(in);
        ByteReader.require(firstIndex > 0, "indexes start at 1");
        List<Entry> entries = new ArrayList<>();
        int lowestTerm = 1;
        for (int i = 0; i < count; i++) {
            int term = in.readInt();
            ByteReader.require(term >= lowestTerm, "terms do not fall along a log");
            entries.add(new Entry(term, firstIndex + i, readOperation(in)));
            lowestTerm = term;
        }
        return entries;
    }

    private static Operation readOperation(ByteReader in) {
        return switch (in.readEnum(Kind.values())) {
            case NOOP -> new Operation.Noop();
            case PART -> new Operation.Part(in.readBytes(), false);
            case LAST_PART -> new Operation.Part(in.readBytes(), true);
            case MEMBERS -> Members.read(in);
            case ADMIT -> new Operation.Admit(in.readList(ByteReader::readInt));
        };
    }
}
