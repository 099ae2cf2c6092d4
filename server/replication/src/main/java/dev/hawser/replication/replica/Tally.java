package dev.hawser.replication.replica;

import dev.hawser.replication.log.Members;
import dev.hawser.replication.message.Message;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The votes of one round. A rejoining replica may have lost entries and earlier votes, so its word counts only when
 * every voter agrees: then the candidate's log is the most complete of all, and nobody is left in an older term.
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
    private final Map<Integer, Long> incarnations = new TreeMap<>();
    private final Set<Integer> trusted = new TreeSet<>();
    private final Set<Integer> incomplete = new TreeSet<>();

    Tally(long round, Message.Ballot ballot, int term, Members members, boolean candidateIsRejoining) {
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
        if (members.voters().contains(voter)) {
            incarnations.put(voter, incarnation);
            if (!rejoining) {
                trusted.add(voter);
            }
            if (isIncomplete) {
                incomplete.add(voter);
            }
        }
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
