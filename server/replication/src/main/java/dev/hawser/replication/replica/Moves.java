package dev.hawser.replication.replica;

import dev.hawser.replication.log.Members;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Plans a change of members, one server at a time, and never into a group that could not commit. */
final class Moves {
    /** The library takes no more. */
    private static final int MAX_LEARNERS = 2;

    private Moves() {}

    /**
     * Returns the next step towards the wanted voters, or the current members if it has to wait. A step without the
     * leader means that only the leader is left to go.
     *
     * @param isFit tells whether a member lives and has caught up
     */
    static Members next(Members current, List<Integer> wanted, int leader, IntPredicate isFit) {
        for (int learner : current.learners()) {
            if (!wanted.contains(learner)) {
                return current.without(learner);
            }
        }
        for (int server : wanted) {
            if (!current.all().contains(server) && current.learners().size() < MAX_LEARNERS) {
                return current.withLearner(server);
            }
        }
        for (int learner : current.learners()) {
            if (isFit.test(learner) && canCommit(current.withVoter(learner), isFit)) {
                return current.withVoter(learner);
            }
        }
        if (!current.learners().isEmpty()) {
            return current;
        }
        // The unfit go first, and the leader last.
        return current.voters().stream()
                .filter(voter -> !wanted.contains(voter))
                .min(Comparator.comparing((Integer voter) -> isFit.test(voter)).thenComparing(voter -> voter == leader))
                .map(current::without)
                .filter(next -> canCommit(next, isFit))
                .orElse(current);
    }

    private static boolean canCommit(Members members, IntPredicate isFit) {
        return members.voters().stream().filter(isFit::test).count() >= members.majority();
    }
}
