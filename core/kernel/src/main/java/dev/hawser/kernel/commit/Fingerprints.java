package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.EncodedList;
import dev.hawser.kernel.bytes.Slice;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Makes the fingerprints of attempts, by which a process can name its work without sending it again. All copies of an attempt must have the
 * same one, so it covers only the attempt's id, number, snapshot and parts. It belongs to one thread.
 */
public final class Fingerprints {
    private final MessageDigest hash = sha256();
    private final ByteWriter head = new ByteWriter();

    public byte[] of(Attempt attempt) {
        head.clear();
        attempt.id().write(head);
        head.writeVarint(attempt.number()).writeVarint(attempt.snapshot());
        hash.update(head.array(), 0, head.size());
        Slice parts = attempt.parts() instanceof EncodedList list
                ? list.encoded()
                : new ByteWriter().writeList(attempt.parts(), Part::write).toSlice();
        hash.update(parts.array(), parts.offset(), parts.length());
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
