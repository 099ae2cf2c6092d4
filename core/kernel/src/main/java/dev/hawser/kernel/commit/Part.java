package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.util.List;

/**
 * What an attempt did in one share. Guards are checked first, against the state before any of the writes.
 *
 * @param reads the keys, absent ones too, and the ranges that must not have been written since the snapshot
 */
public record Part(int share, List<Span> reads, List<Guard> guards, List<Write> writes) {
    /** Returns the empty part by which a group learns that the attempt also writes a share in another group. */
    public static Part mentionOf(int share) {
        return new Part(share, List.of(), List.of(), List.of());
    }

    public boolean isEmpty() {
        return reads.isEmpty() && guards.isEmpty() && writes.isEmpty();
    }

    /** Returns the size of its keys and fields. */
    int payloadBytes() {
        int bytes = 0;
        for (Span read : reads) {
            bytes += read.from().length()
                    + (read instanceof KeyRange range ? range.to().length() : 0);
        }
        for (Guard guard : guards) {
            bytes += guard.payloadBytes();
        }
        for (Write write : writes) {
            bytes += write.key().length() + write.fieldBytes();
            if (write instanceof Write.Place place) {
                bytes += place.element().length() + place.anchor().length();
            } else if (write instanceof Write.Unplace unplace) {
                bytes += unplace.element().length();
            }
        }
        return bytes;
    }

    public void write(ByteWriter out) {
        out.writeVarint(share)
                .writeList(reads, Span::write)
                .writeList(guards, Guard::write)
                .writeList(writes, Write::write);
    }

    public static Part read(ByteReader in) {
        return new Part(in.readInt(), in.readList(Span::read), in.readList(Guard::read), in.readList(Write::read));
    }

    /** Rejects what decodes, but no store should be given. */
    public void check() {
        for (Guard guard : guards) {
            if (guard instanceof Guard.Matches matches) {
                Fields.check(matches.fields(), true);
            }
        }
        writes.forEach(Part::check);
    }

    private static void check(Write write) {
        int keyBytes = write.key().length();
        if (write instanceof Change.Put put) {
            Fields.check(put.object(), false);
        } else if (write instanceof Write.Append append) {
            Fields.check(append.object(), false);
        } else if (write instanceof Change.Patch patch) {
            Fields.check(patch.fields(), true);
        } else if (write instanceof Write.PatchIfPresent patch) {
            Fields.check(patch.fields(), true);
        } else if (write instanceof Write.Replace replace) {
            Fields.check(replace.fields(), true);
        } else if (write instanceof Write.Compute update) {
            Fields.check(update.fields(), true);
            Program.decode(update.program());
        } else if (write instanceof Write.Place place) {
            keyBytes += Math.max(place.element().length(), place.anchor().length());
        } else if (write instanceof Write.Unplace unplace) {
            keyBytes += unplace.element().length();
        }
        checkWrittenKey(
                keyBytes, write.key().isReserved(), write instanceof Change.Put, write instanceof Change.Delete);
    }

    static void checkWrittenKey(int keyBytes, boolean isReserved, boolean isPut, boolean isDelete) {
        // An append makes a key longer than its prefix, and that key must be deletable, and restorable from a backup.
        int allowance = isPut ? Effects.APPENDED_KEY_BYTES : 0;
        ByteReader.require(keyBytes <= Key.MAX_BYTES + allowance || isDelete, "a key is too long");
        ByteReader.require(!isReserved, "a reserved key is written");
    }
}
