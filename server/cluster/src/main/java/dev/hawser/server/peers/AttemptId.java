package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.objects.TxId;

/** Names one attempt. Votes are matched by this and never by the id alone, or two attempts could pair up. */
public record AttemptId(TxId id, int number) implements Comparable<AttemptId> {
    @Override
    public int compareTo(AttemptId other) {
        int byId = id.compareTo(other.id);
        return byId != 0 ? byId : Integer.compare(number, other.number);
    }

    public static AttemptId of(Attempt attempt) {
        return new AttemptId(attempt.id(), attempt.number());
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
        out.writeVarint(number);
    }

    public static AttemptId read(ByteReader in) {
        return new AttemptId(TxId.read(in), in.readInt());
    }
}
