package dev.hawser.cli.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import java.util.List;

/**
 * Some neighbouring objects of one share, in key order. There is at least one.
 *
 * @param share the share's position in the manifest
 */
record Block(int share, List<Change.Put> objects) {
    /** Returns the keys from the first to the last. No other block has any among them. */
    KeyRange range() {
        return new KeyRange(
                objects.get(0).key(), objects.get(objects.size() - 1).key().successor());
    }

    void write(ByteWriter out) {
        out.writeVarint(share).writeList(objects, (Change.Put put, ByteWriter to) -> {
            put.key().write(to);
            to.writeBytes(put.object());
        });
    }

    static Block read(ByteReader in) {
        var block = new Block(in.readInt(), in.readList(from -> new Change.Put(Key.read(from), from.readBytes())));
        ByteReader.require(!block.objects.isEmpty(), "a block is empty");
        return block;
    }
}
