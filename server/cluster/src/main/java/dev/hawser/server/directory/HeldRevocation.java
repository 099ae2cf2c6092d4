package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * A revocation that servers enforce though the directory has not recorded it.
 *
 * @param givenAt when the operator gave it, in seconds since 1970
 */
public record HeldRevocation(Revocation revocation, long givenAt) {
    /**
     * Tells whether the directory has made it needless, by refusing all its tokens that had been issued when it was given. So a server that
     * was away does not shut a subject out again that an operator has since let back in.
     */
    public boolean isSpent(Revocations recorded) {
        return recorded.cover(revocation.kind(), revocation.value(), Math.min(revocation.issuedThrough(), givenAt));
    }

    /** Tells whether the other adds nothing to this one. */
    public boolean includes(HeldRevocation other) {
        long own = revocation.issuedThrough();
        long others = other.revocation.issuedThrough();
        return revocation.hasTargetOf(other.revocation)
                && (own > others || (own == others && givenAt >= other.givenAt));
    }

    public void write(ByteWriter out) {
        revocation.write(out);
        out.writeLong(givenAt);
    }

    public static HeldRevocation read(ByteReader in) {
        return new HeldRevocation(Revocation.read(in), in.readLong());
    }
}
