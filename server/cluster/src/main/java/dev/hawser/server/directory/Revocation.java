package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Comparator;

/**
 * An operator's order that some tokens no longer count. Times are seconds since 1970, as in tokens.
 *
 * @param issuedThrough tokens that were issued later still count
 * @param expiry when all those tokens have expired, and the order may be forgotten
 */
public record Revocation(Kind kind, String value, long issuedThrough, long expiry) {
    public static final long FOREVER = Long.MAX_VALUE;

    /** The first version of the cluster that has {@link #ofAllBut} and {@link HeldRevocation}s. */
    public static final int FIRST_VERSION_HELD = 11;

    /** No fingerprint begins like this. A further {@link Kind} would be unreadable in the backups and commands of release 0.5.0. */
    static final String ALL_BUT = "all but ";

    static final Comparator<Revocation> BY_TARGET = Comparator.comparing(Revocation::kind)
            .thenComparing(revocation -> revocation.namesAll() ? ALL_BUT : revocation.value);

    /** What of a token the value is. */
    public enum Kind {
        SUBJECT,
        TOKEN_ID,
        FINGERPRINT
    }

    /** Returns an order against all tokens that were issued until then, but for the operator's. A cluster has one such order at most. */
    public static Revocation ofAllBut(String fingerprint, long issuedThrough) {
        return new Revocation(Kind.FINGERPRINT, ALL_BUT + fingerprint, issuedThrough, FOREVER);
    }

    /** Tells whether it comes from {@link #ofAllBut}. */
    public boolean namesAll() {
        return kind == Kind.FINGERPRINT && value.startsWith(ALL_BUT);
    }

    /** Tells whether the two name the same tokens, whenever those were issued. */
    public boolean hasTargetOf(Revocation other) {
        return BY_TARGET.compare(this, other) == 0;
    }

    void write(ByteWriter out) {
        out.writeEnum(kind).writeString(value).writeLong(issuedThrough).writeLong(expiry);
    }

    static Revocation read(ByteReader in) {
        return new Revocation(in.readEnum(Kind.values()), in.readString(), in.readLong(), in.readLong());
    }
}
