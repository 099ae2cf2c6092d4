package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The revocations that are in force, in the order of their kinds and values. It is immutable. */
public record Revocations(List<Revocation> all) {
    public static final Revocations NONE = new Revocations(List.of());

    /** Every version of the directory carries all of them. */
    static final int MAX = 4_096;

    private static final int MAX_VALUE_CHARS = 512;

    /** Tells whether a token with this value and time of issue is revoked. */
    public boolean cover(Revocation.Kind kind, String value, long issuedAt) {
        return covering(kind, value, issuedAt) != null;
    }

    /** Returns the order that revokes such a token, or null. */
    public @Nullable Revocation covering(Revocation.Kind kind, String value, long issuedAt) {
        int place = Collections.binarySearch(all, new Revocation(kind, value, 0, 0), Revocation.BY_TARGET);
        return place >= 0 && issuedAt <= all.get(place).issuedThrough() ? all.get(place) : null;
    }

    /** Returns the order against all tokens, or null if there is none, or it spares this one. */
    public @Nullable Revocation coveringAll(String fingerprint, long issuedAt) {
        Revocation ofAll = covering(Revocation.Kind.FINGERPRINT, Revocation.ALL_BUT, issuedAt);
        return ofAll == null || ofAll.value().endsWith(fingerprint) ? null : ofAll;
    }

    /**
     * Adds a revocation, and forgets those that have expired. One with a time of issue lifts an earlier one without, and one of all tokens
     * replaces the last such.
     */
    public Revocations with(Revocation added, long now, boolean passesLimit) {
        Refusal.unless(
                !added.value().isEmpty() && added.value().length() <= MAX_VALUE_CHARS,
                "a subject or a token's id has 1 to %d characters",
                MAX_VALUE_CHARS);
        if (!added.namesAll()
                && cover(added.kind(), added.value(), added.issuedThrough())
                && !cover(added.kind(), added.value(), Revocation.FOREVER)) {
            return this;
        }
        Revocations next = replacing(added, now);
        Refusal.unless(
                passesLimit || next.all.size() <= Math.max(MAX, all.size()),
                "a cluster keeps at most %d revocations; withdraw the signing key instead",
                MAX);
        return next;
    }

    /** Returns these recorded ones together with those that servers hold. It lifts nothing. */
    public Revocations plus(List<HeldRevocation> held) {
        Revocations sum = this;
        for (HeldRevocation each : held) {
            Revocation added = each.revocation();
            if (!each.isSpent(this) && !sum.cover(added.kind(), added.value(), added.issuedThrough())) {
                sum = sum.replacing(added, Long.MIN_VALUE);
            }
        }
        return sum;
    }

    private Revocations replacing(Revocation added, long now) {
        return new Revocations(Stream.concat(
                        all.stream().filter(old -> old.expiry() > now && !old.hasTargetOf(added)), Stream.of(added))
                .sorted(Revocation.BY_TARGET)
                .toList());
    }

    public void write(ByteWriter out) {
        out.writeList(all, Revocation::write);
    }

    public static Revocations read(ByteReader in) {
        return new Revocations(in.readList(Revocation::read));
    }
}
