package dev.hawser.kernel.history;

import dev.hawser.codegen.Wire.Value;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/** One of all the shares that have had a name. The history knows it by its id, and references by its name and generation. */
@Value
public record ListedShare(int id, String name, long generation) {
    /** Returns the one text in which the history and a restore give both. No name has a star, and a generation of 0 is left out. */
    public static String qualifiedName(String name, long generation) {
        return generation == 0 ? name : name + "*" + generation;
    }

    public static ListedShare of(int id, String qualifiedName) {
        int star = qualifiedName.indexOf('*');
        return star < 0
                ? new ListedShare(id, qualifiedName, 0)
                : new ListedShare(
                        id, qualifiedName.substring(0, star), Long.parseLong(qualifiedName.substring(star + 1)));
    }

    public void write(ByteWriter out) {
        ListedShareCodec.write(this, out);
    }

    public static ListedShare read(ByteReader in) {
        return ListedShareCodec.read(in);
    }
}
