package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.claims.Stakes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An attempt on several groups that this one has voted yes on. It never expires: only a decision ends it. */
public final class Prepared {
    private static final int FEW_CLAIMS = 24;
    private static final int MOST_LISTED_PER_PART = 64;

    private final AttemptId id;
    private final List<Integer> groups;
    private final Attempt attempt;
    private final long proposal;
    private final Author author;
    private final long timeOfDayMicros;
    private final boolean writes;
    private long earliestTime;
    private boolean parked;

    /** These two are worked out when they are first needed. */
    private @Nullable List<Claim> claims;

    private @Nullable Stakes stakes;

    Prepared(List<Integer> groups, Attempt attempt, long proposal, Author author, long timeOfDayMicros) {
        this.timeOfDayMicros = timeOfDayMicros;
        this.author = author;
        this.groups = groups;
        this.attempt = attempt;
        this.proposal = proposal;
        this.earliestTime = proposal;

        id = AttemptId.of(attempt);
        writes = !attempt.writesNothing();
    }

    Prepared copy() {
        var copy = new Prepared(groups, attempt, proposal, author, timeOfDayMicros);
        copy.earliestTime = earliestTime;
        copy.parked = parked;
        return copy;
    }

    /** A write's mark keeps off all that a read's would, and most attempts write just what they have read. */
    private static List<Claim> withoutCoveredReads(List<Claim> claims) {
        if (claims.size() > FEW_CLAIMS) {
            return claims;
        }
        List<Claim> needed = new ArrayList<>(claims.size());
        for (Claim claim : claims) {
            if (claim.mode() != Claim.Mode.READ || !isWritten(claim, claims)) {
                needed.add(claim);
            }
        }
        return needed;
    }

    private static boolean isWritten(Claim read, List<Claim> claims) {
        for (Claim other : claims) {
            if (other.mode() == Claim.Mode.WRITE
                    && other.share() == read.share()
                    && other.span().equals(read.span())) {
                return true;
            }
        }
        return false;
    }

    public AttemptId id() {
        return id;
    }

    public List<Integer> groups() {
        return groups;
    }

    public Author author() {
        return author;
    }

    /**
     * Returns the time of day at which the last participant voted, as far as the commit's time tells, or the highest of all if that is
     * unknown. The commit may be confirmed from then on, however much later its decision is logged.
     */
    long votedAtMicros(long commitTime) {
        return timeOfDayMicros == 0 ? Long.MAX_VALUE : timeOfDayMicros + (commitTime - proposal);
    }

    public long proposal() {
        return proposal;
    }

    /** Returns the vote that this group has logged. */
    Vote vote() {
        return new Vote.Yes(proposal);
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

    public Attempt attempt() {
        return attempt;
    }

    /** An empty part only mentions a share that the attempt writes in another group. */
    List<Integer> sharesElsewhere() {
        return attempt.parts().stream().filter(Part::isEmpty).map(Part::share).toList();
    }

    /** Tells whether its doubts would be far larger than itself, if each listed all the shares that it writes elsewhere. */
    public boolean isWide() {
        long written = attempt.parts().stream()
                .filter(part -> !part.writes().isEmpty())
                .count();
        return written * sharesElsewhere().size()
                > (long) MOST_LISTED_PER_PART * attempt.parts().size();
    }

    Stakes stakes() {
        if (stakes == null) {
            stakes = new Stakes(attempt);
        }
        return stakes;
    }

    List<Claim> claims() {
        if (claims == null) {
            claims = withoutCoveredReads(Claim.of(attempt));
        }
        return claims;
    }

    void raiseTo(long commitTime) {
        earliestTime = Math.max(earliestTime, commitTime);
    }

    void park() {
        invariant(!parked, "%s is parked twice", id);
        parked = true;
    }

    /** Returns an encoder of the attempt as it is now, which any thread may run. */
    Consumer<ByteWriter> freeze() {
        long earliestNow = earliestTime;
        boolean parkedNow = parked;
        return out -> {
            attempt.writeWithDigest(out.writeInts(groups));
            out.writeVarint(proposal).writeVarint(earliestNow).writeBoolean(parkedNow);
            author.write(out);
            if (timeOfDayMicros != 0) {
                out.writeLong(timeOfDayMicros);
            }
        };
    }

    static Prepared read(ByteReader in) {
        List<Integer> groups = in.readList(ByteReader::readInt);
        Attempt attempt = Attempt.readWithDigest(in);
        long proposal = in.readVarint();
        long earliestTime = in.readVarint();
        boolean parked = in.readBoolean();
        // The checkpoints of folder format 5 end here, and those up to format 8 after the author.
        Author author = in.hasMore() ? Author.read(in) : Author.UNKNOWN;
        var prepared = new Prepared(groups, attempt, proposal, author, in.hasMore() ? in.readLong() : 0);
        prepared.earliestTime = earliestTime;
        prepared.parked = parked;
        return prepared;
    }
}
