package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.TxId;
import org.jspecify.annotations.Nullable;

/**
 * What a group is asked when it fences an id.
 *
 * @param adopter the number of a process that wants its own attempts to pass still, or 0
 * @param attempt the one attempt whose commit counts, or null if that of any does
 */
public record Question(TxId id, long adopter, @Nullable AttemptId attempt) {
    public static Question about(TxId id) {
        return new Question(id, 0, null);
    }

    public static Question about(AttemptId attempt) {
        return new Question(attempt.id(), 0, attempt);
    }

    public static Question ofAdopter(TxId id, long adopter) {
        return new Question(id, adopter, null);
    }

    void write(ByteWriter out) {
        out.writeBoolean(attempt != null);
        if (attempt != null) {
            attempt.write(out);
        } else {
            id.write(out);
            out.writeLong(adopter);
        }
    }

    static Question read(ByteReader in) {
        return in.readBoolean() ? about(AttemptId.read(in)) : ofAdopter(TxId.read(in), in.readLong());
    }
}
