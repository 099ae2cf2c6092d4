package dev.hawser.server.store.state;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.server.peers.AttemptId;
import java.util.List;
import java.util.function.Consumer;

/** An attempt on several groups that this one has voted yes on. It never expires: only a decision ends it. */
public final class Prepared {
    private final AttemptId id;
    private final List<Integer> groups;
    private final Attempt attempt;
    private final long proposal;
    private final List<Claim> claims;
    private final Stakes stakes;
    private final boolean writes;
    private long earliestTime;
    private boolean parked;

    Prepared(List<Integer> groups, Attempt attempt, long proposal) {
        this.groups = groups;
        this.attempt = attempt;
        this.proposal = proposal;
        this.earliestTime = proposal;

        id = AttemptId.of(attempt);
        claims = Claim.of(attempt);
        stakes = new Stakes(attempt);
        writes = !attempt.writesNothing();
    }

    public AttemptId id() {
        return id;
    }

    public List<Integer> groups() {
        return groups;
    }

    public long proposal() {
        return proposal;
    }

    /** Returns the lowest time at which it could commit: its proposal, until the others' are known. */
    public long earliestTime() {
        return earliestTime;
    }

    public boolean isParked() {
        return parked;
    }

    /** Tells whether the closed times of the shares that it writes must stay below its time. */
    public boolean holdsViewsBack() {
        return writes && !parked;
    }

    Attempt attempt() {
        return attempt;
    }

    Stakes stakes() {
        return stakes;
    }

    List<Claim> claims() {
        return claims;
    }

    void raiseTo(long commitTime) {
        earliestTime = Math.max(earliestTime, commitTime);
    }

    void park() {
        parked = true;
    }

    /** Returns an encoder of the attempt as it is now, which any thread may run. */
    Consumer<ByteWriter> freeze() {
        long earliestNow = earliestTime;
        boolean parkedNow = parked;
        return out -> {
            attempt.write(out.writeInts(groups));
            out.writeVarint(proposal).writeVarint(earliestNow).writeBoolean(parkedNow);
        };
    }

    static Prepared read(ByteReader in) {
        var prepared = new Prepared(in.readList(ByteReader::readInt), Attempt.read(in), in.readVarint());
        prepared.earliestTime = in.readVarint();
        prepared.parked = in.readBoolean();
        return prepared;
    }
}
