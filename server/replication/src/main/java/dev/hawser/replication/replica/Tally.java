package dev.hawser.replication.replica;

import dev.hawser.replication.log.Members;
import dev.hawser.replication.message.Message;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The votes of one round. A rejoining replica may have lost entries and earlier votes, so its word counts only when
 * every voter agrees: then the candidate's log is the most complete of all, and nobody is left in an older term.
 *
 * <p>In an election, a rejoining replica's vote counts only if the same incarnation answered the poll before it. Then all the
 * other votes were cast after it started. An older one could come from a voter that has since stood in a later term, and
 * got a vote there that the replica has forgotten.
 *
 * <p>Even the most complete log may lack a confirmed entry if a majority of the voters has dropped damaged data, as they
 * may be the very ones that held it. Then nobody wins until an operator accepts the loss.
 */
final class Tally {
    private final long round;
    private final Message.Ballot ballot;
    private final int term;
    private final Members members;
    private final boolean candidateIsRejoining;
    private final Map<Integer, Long> polled;
    private final Map<Integer, Long> incarnations = new TreeMap<>();
    private final Set<Integer> trusted = new TreeSet<>();
    private final Set<Integer> incomplete = new TreeSet<>();

    /** Starts a round. For an election, {@code polled} has the incarnations that granted the poll before it. */
    Tally(
            long round,
            Message.Ballot ballot,
            int term,
            Members members,
            boolean candidateIsRejoining,
            Map<Integer, Long> polled) {
        this.polled = polled;
        this.round = round;
        this.ballot = ballot;
        this.term = term;
        this.members = members;
        this.candidateIsRejoining = candidateIsRejoining;
    }

    long round() {
        return round;
    }

    Message.Ballot ballot() {
        return ballot;
    }

    /** Returns the candidate's term when the round began. */
    int term() {
        return term;
    }

    void grant(int voter, long incarnation, boolean rejoining, boolean isIncomplete) {
        boolean startedInTime = ballot == Message.Ballot.POLL || Objects.equals(polled.get(voter), incarnation);
        if (members.voters().contains(voter) && (!rejoining || startedInTime)) {
            incarnations.put(voter, incarnation);
            if (!rejoining) {
                trusted.add(voter);
            }
            if (isIncomplete) {
                incomplete.add(voter);
            }
        }
    }

    Map<Integer, Long> incarnations() {
        return incarnations;
    }

    Set<Integer> granted() {
        return incarnations.keySet();
    }

    /** Returns the voters that have dropped data, if they are enough to have lost a commit, and otherwise nobody. */
    Set<Integer> incompleteMajority() {
        return incomplete.size() >= members.majority() ? incomplete : Set.of();
    }

    boolean isWon() {
        return (isUnanimous() && incompleteMajority().isEmpty())
                || (!candidateIsRejoining && trusted.size() >= members.majority());
    }

    /** Returns each voter's incarnation if all of them voted, and otherwise nothing. */
    Map<Integer, Long> unanimousIncarnations() {
        return isUnanimous() ? incarnations : new TreeMap<>();
    }

    private boolean isUnanimous() {
        return incarnations.size() == members.voters().size();
    }
}
