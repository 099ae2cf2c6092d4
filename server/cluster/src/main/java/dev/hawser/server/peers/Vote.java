package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.compute.Returned;

/** What a group says of an attempt. It follows from the group's applied log, so it is durable. */
public sealed interface Vote {
    void write(ByteWriter out);

    /** Returns what the attempt's computed updates have returned: in a yes at least this group's values, and in a commit all. */
    default Returned returned() {
        return Returned.NONE;
    }

    /** Adds returned values to a yes or a commit. */
    default Vote plus(Returned more) {
        if (!more.isEmpty() && this instanceof Yes yes) {
            return new Yes(yes.proposal, yes.returned.plus(more));
        }
        return !more.isEmpty() && this instanceof Committed commit
                ? new Committed(commit.time, commit.returned.plus(more))
                : this;
    }

    /** The group has prepared the attempt, which commits at the highest proposal if every group does so. */
    record Yes(long proposal, @Override Returned returned) implements Vote {
        public Yes(long proposal) {
            this(proposal, Returned.NONE);
        }

        @Override
        public void write(ByteWriter out) {
            returned.write(out.writeByte(1).writeVarint(proposal));
        }
    }

    /** The attempt has committed, in every group. */
    record Committed(long time, @Override Returned returned) implements Vote {
        public Committed(long time) {
            this(time, Returned.NONE);
        }

        /** Reads one of {@link ToLane.Commits}. */
        static Committed readTime(ByteReader in) {
            return new Committed(in.readLong());
        }

        @Override
        public void write(ByteWriter out) {
            returned.write(out.writeByte(2).writeVarint(time));
        }
    }

    /** The attempt will never commit. */
    record No(Denial denial) implements Vote {
        @Override
        public void write(ByteWriter out) {
            denial.write(out.writeByte(3));
        }
    }

    /**
     * The id was born below the group's floor, so the attempt cannot commit now, but may have done so long ago. A
     * group that still holds it undecided may take this as a no, since floors wait for undecided attempts.
     */
    record Expired() implements Vote {
        @Override
        public void write(ByteWriter out) {
            out.writeByte(4);
        }
    }

    default void writeWithFound(ByteWriter out) {
        write(out);
        if (this instanceof No no) {
            no.denial().writeFound(out);
        }
    }

    /** Reads a vote for a gateway, which alone is told what a failed guard has met. */
    static Vote readWithFound(ByteReader in) {
        Vote vote = read(in);
        return vote instanceof No no ? new No(no.denial().readFound(in)) : vote;
    }

    static Vote read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 -> new Yes(in.readVarint(), Returned.read(in));
            case 2 -> new Committed(in.readVarint(), Returned.read(in));
            case 3 -> new No(Denial.read(in));
            case 4 -> new Expired();
            default -> throw new MalformedException("unknown kind of vote " + kind);
        };
    }
}
