package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The revocations that are in force, in the order of their kinds and values. It is immutable. */
public record Revocations(List<Revocation> all) {
    public static final Revocations NONE = new Revocations(List.of());

    /** Every version of the directory carries all of them. */
    static final int MAX = 4_096;

    private static final int MAX_VALUE_CHARS = 512;
    private static final Comparator<Revocation> ORDER =
            Comparator.comparing(Revocation::kind).thenComparing(Revocation::value);

    /** Tells whether a token with this value and time of issue is revoked. */
    public boolean cover(Revocation.Kind kind, String value, long issuedAt) {
        int place = Collections.binarySearch(all, new Revocation(kind, value, 0, 0), ORDER);
        return place >= 0 && issuedAt <= all.get(place).issuedThrough();
    }

    /** Adds a revocation, and forgets those that have expired. One with a time of issue lifts an earlier one without. */
    Revocations with(Revocation added, long now) {
        Refusal.unless(
                !added.value().isEmpty() && added.value().length() <= MAX_VALUE_CHARS,
                "a subject or a token's id has 1 to %d characters",
                MAX_VALUE_CHARS);
        if (cover(added.kind(), added.value(), added.issuedThrough())
                && !cover(added.kind(), added.value(), Revocation.FOREVER)) {
            return this;
        }
        List<Revocation> next = Stream.concat(
                        all.stream().filter(old -> old.expiry() > now && ORDER.compare(old, added) != 0),
                        Stream.of(added))
                .sorted(ORDER)
                .toList();
        Refusal.unless(
                next.size() <= MAX, "a cluster keeps at most %d revocations; withdraw the signing key instead", MAX);
        return new Revocations(next);
    }

    public void write(ByteWriter out) {
        out.writeList(all, Revocation::write);
    }

    public static Revocations read(ByteReader in) {
        return new Revocations(in.readList(Revocation::read));
    }
}
