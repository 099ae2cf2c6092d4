package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.TxId;

/**
 * Names one attempt. Votes are matched by this and never by the id alone, or two attempts could pair up.
 *
 * @param digest see {@link Attempt#digest}. Without it, a client that breaks the rules for ids could have its work pass for another's
 */
public record AttemptId(TxId id, int number, int digest) implements Comparable<AttemptId> {
    public AttemptId(TxId id, int number) {
        this(id, number, 0);
    }

    @Override
    public int compareTo(AttemptId other) {
        int byId = id.compareTo(other.id);
        int byName = byId != 0 ? byId : Integer.compare(number, other.number);
        return byName != 0 ? byName : Integer.compare(digest, other.digest);
    }

    public static AttemptId of(Attempt attempt) {
        return new AttemptId(attempt.id(), attempt.number(), attempt.digest());
    }

    /** Tells whether it comes from a process that has adopted the id, rather than from the one that minted it. */
    public boolean isAdopters() {
        return number > Attempt.ADOPTED_BASE;
    }

    /** Returns how many attempts its sender has made with it. */
    public int ordinal() {
        return isAdopters() ? number - Attempt.ADOPTED_BASE : number;
    }

    public void write(ByteWriter out) {
        id.write(out);
        out.writeVarint(number).writeFixed32(digest);
    }

    public static AttemptId read(ByteReader in) {
        return new AttemptId(TxId.read(in), in.readInt(), in.readFixed32());
    }
}
