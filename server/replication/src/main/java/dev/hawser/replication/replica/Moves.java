package dev.hawser.replication.replica;

import dev.hawser.replication.log.Members;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
     * @param isFit tells whether a member lives, has caught up, and has the last change of members on its disk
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
        // One voter comes, and then one goes. None comes unless the other could go, as four voters are the frailer
        // group.
        if (current.voters().size() > wanted.size()) {
            return removal(current, wanted, leader, isFit).orElse(current);
        }
        return current.learners().stream()
                .filter(isFit::test)
                .map(current::withVoter)
                .filter(next -> canCommit(next, isFit))
                .filter(next -> next.voters().size() <= wanted.size()
                        || removal(next, wanted, leader, isFit).isPresent())
                .findFirst()
                .orElse(current);
    }

    /** The unfit go first, and the leader last. */
    private static Optional<Members> removal(Members current, List<Integer> wanted, int leader, IntPredicate isFit) {
        return current.voters().stream()
                .filter(voter -> !wanted.contains(voter))
                .min(Comparator.comparing((Integer voter) -> isFit.test(voter)).thenComparing(voter -> voter == leader))
                .map(current::without)
                .filter(next -> isWidelyKnown(next, isFit));
    }

    /**
     * Tells whether a majority of these voters, and one more, know of the last change. That one may be the newcomer, who
     * cannot keep the former voters from reviving the group, as they do not ask it.
     */
    private static boolean isWidelyKnown(Members members, IntPredicate isFit) {
        long fit = members.voters().stream().filter(isFit::test).count();
        return fit >= Math.min(members.voters().size(), members.majority() + 1);
    }

    private static boolean canCommit(Members members, IntPredicate isFit) {
        return members.voters().stream().filter(isFit::test).count() >= members.majority();
    }
}
