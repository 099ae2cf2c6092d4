package dev.hawser.kernel.history;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * All the records after some position that concern the shares of a pattern, in order.
 *
 * @param through how far it is complete. This may lie within a commit, whose other records then begin the next page
 * @param names the {@linkplain ListedShare#qualifiedName qualified names} of its shares, by id
 */
public record HistoryPage(HistoryPosition through, NavigableMap<Integer, String> names, Slice records) {
    /** The most that a reader may ask for. A page can be longer by a record, and so by two objects. */
    public static final int MAX_BYTES = 1 << 20;

    public static HistoryPage empty(HistoryPosition through) {
        return new HistoryPage(through, new TreeMap<>(), Slice.of(new byte[0]));
    }

    public List<ListedShare> shares() {
        return names.entrySet().stream()
                .map(named -> ListedShare.of(named.getKey(), named.getValue()))
                .toList();
    }

    public void write(ByteWriter out) {
        through.write(out);
        writeNames(names, out);
        out.writeSlice(records);
    }

    public static HistoryPage read(ByteReader in) {
        return new HistoryPage(HistoryPosition.read(in), readNames(in), in.readSlice());
    }

    public static void writeNames(NavigableMap<Integer, String> names, ByteWriter out) {
        out.writeVarint(names.size());
        names.forEach((id, name) -> out.writeVarint(id).writeString(name));
    }

    public static NavigableMap<Integer, String> readNames(ByteReader in) {
        NavigableMap<Integer, String> names = new TreeMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            names.put(in.readInt(), in.readString());
        }
        return names;
    }
}
