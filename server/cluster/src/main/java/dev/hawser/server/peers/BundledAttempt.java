package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;

/** One attempt of a {@link ToGroup.Bundle}. What the log will have of it is encoded as it will be there, and {@link PlainAttempts} finds it. */
public record BundledAttempt(Attempt attempt, Author author) {
    public BundledAttempt rankedAt(long time) {
        return new BundledAttempt(
                new Attempt(
                        attempt.id(),
                        attempt.number(),
                        Math.max(attempt.rank(), time),
                        attempt.snapshot(),
                        attempt.acknowledgement(),
                        attempt.parts(),
                        attempt.digest()),
                author);
    }

    public void write(ByteWriter out) {
        AttemptId.of(attempt).write(out);
        int start = out.writeByte(0).size();
        attempt.acknowledgement().write(out);
        out.array()[start - 1] = (byte) (out.size() - start);
        author.write(out);
        out.writeLong(attempt.rank()).writeLong(attempt.snapshot()).writeList(attempt.parts(), Part::write);
    }

    static BundledAttempt read(ByteReader in) {
        AttemptId id = AttemptId.read(in);
        in.skip(1);
        Acknowledgement acknowledgement = Acknowledgement.read(in);
        Author author = Author.read(in);
        return new BundledAttempt(
                new Attempt(
                        id.id(),
                        id.number(),
                        in.readLong(),
                        in.readLong(),
                        acknowledgement,
                        PlainParts.read(in),
                        id.digest()),
                author);
    }
}
