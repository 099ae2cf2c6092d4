package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Makes the fingerprints of attempts, by which a process can name its work without sending it again. All copies of an attempt must have the
 * same one, so it covers only the attempt's id, number, snapshot and parts. It belongs to one thread.
 */
public final class Fingerprints {
    private final MessageDigest hash = sha256();

    /** Takes an attempt that is encoded in about so many bytes. */
    public byte[] of(Attempt attempt, int bytes) {
        var out = new ByteWriter(bytes);
        attempt.id().write(out);
        out.writeVarint(attempt.number()).writeVarint(attempt.snapshot()).writeList(attempt.parts(), Part::write);
        hash.update(out.array(), 0, out.size());
        return hash.digest();
    }

    public static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError("every JVM has SHA-256", impossible);
        }
    }
}
