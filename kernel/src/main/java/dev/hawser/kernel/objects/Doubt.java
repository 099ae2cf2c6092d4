package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.List;

/**
 * Says that some keys of a share cannot be read, because a commit that writes them has long been undecided.
 *
 * <p>A doubt is an ordinary object under a reserved key, so copies, frames and checkpoints carry it with no code of
 * their own. The entry that settles the commit deletes it, together with making the commit's changes, if any.
 *
 * @param otherShares the shares in other groups that the commit writes, and may reach before this one
 */
public record Doubt(TxId id, List<Span> spans, List<Integer> otherShares) {
    /** Where a share keeps its doubts. */
    public static final KeyRange KEYS = new KeyRange(Key.RESERVED.successor(), KeyRange.ALL.to());

    private static final String FIELD = "doubt";

    /** Attempts of one id can be in doubt side by side, so each has its own key. */
    public static Key keyOf(TxId id, int attempt) {
        return KEYS.from().plus(id.sortable()).plusLong(attempt);
    }

    public byte[] toObject() {
        var out = new ByteWriter();
        id.write(out);
        return Fields.of(
                FIELD, out.writeList(spans, Span::write).writeInts(otherShares).toArray());
    }

    public static Doubt fromObject(byte[] object) {
        Slice value = Fields.find(object, FIELD);
        if (value == null) {
            throw new MalformedException("a doubt lacks its field");
        }
        ByteReader in = value.reader();
        return new Doubt(TxId.read(in), in.readList(Span::read), in.readList(ByteReader::readInt));
    }
}
