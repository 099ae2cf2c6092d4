package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.await;

import dev.hawser.torture.rig.Sighting;
import dev.hawser.torture.rig.Wiretap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The steps of a commit over several groups, as one group goes through them. A commit is held at a step by losing the
 * messages that would take it further. The other groups have all voted yes by then.
 */
enum Step {
    BEFORE_THE_PART_ARRIVES {
        @Override
        void hold(Wiretap tap, int group, Runnable send) {
            tap.loseOnly(message -> message.isPartFor(group) || message.isBallotFor(group));
            sendAndAwait(tap, group, send, message -> message.isPartFor(group));
        }
    },

    PART_ARRIVED_BUT_NOT_REPLICATED {
        @Override
        void hold(Wiretap tap, int group, Runnable send) {
            tap.loseOnly(message -> message.isReplicationOf(group));
            sendAndAwait(tap, group, send, message -> message.isPartFor(group));
        }
    },

    PART_REPLICATED_BUT_NO_VOTE_SENT {
        @Override
        void hold(Wiretap tap, int group, Runnable send) {
            tap.loseOnly(message -> message.isVoteOf(group) || message.isBallotFor(group));
            sendAndAwait(tap, group, send, message -> message.isYesOf(group));
        }
    },

    SOME_VOTES_SENT {
        @Override
        void hold(Wiretap tap, int group, Runnable send) {
            int favourite = group % GROUPS + 1;
            tap.loseOnly(message ->
                    (message.isVoteOf(group) && !message.isBallotFor(favourite)) || message.isBallotFor(group));
            sendAndAwait(tap, group, send, message -> message.isYesOf(group) && message.isBallotFor(favourite));
        }
    },

    ALL_VOTES_IN_BUT_DECISION_NOT_LOGGED {
        @Override
        void hold(Wiretap tap, int group, Runnable send) {
            tap.loseOnly(message -> message.isBallotFor(group));
            sendAndAwait(tap, group, send, message -> message.isYesOf(group));
            tap.loseOnly(message -> message.isReplicationOf(group));
            await(fromAllOthers(
                    group, other -> tap.expect(message -> message.isYesOf(other) && message.isBallotFor(group))));
        }
    },

    DECISION_LOGGED_BUT_NOT_PUBLISHED {
        @Override
        void hold(Wiretap tap, int group, Runnable send) {
            tap.loseOnly(message -> message.isFeedOf(group));
            sendAndAwait(tap, group, send, message -> message.isFeedOf(group) && message.carriesChanges());
        }
    };

    static final int GROUPS = 5;

    /** Has the commit sent, and returns once the group is held at this step. */
    abstract void hold(Wiretap tap, int group, Runnable send);

    /** Tells whether every group's yes is durable at this step, so that the commit must go through. */
    boolean isPastThePointOfNoReturn() {
        return compareTo(PART_REPLICATED_BUT_NO_VOTE_SENT) >= 0;
    }

    private static void sendAndAwait(Wiretap tap, int group, Runnable send, Predicate<Sighting> sign) {
        CompletableFuture<?> reached = tap.expect(sign);
        CompletableFuture<?> othersVoted = fromAllOthers(group, other -> tap.expect(message -> message.isYesOf(other)));
        send.run();
        await(reached);
        await(othersVoted);
    }

    private static CompletableFuture<?> fromAllOthers(int group, IntFunction<CompletableFuture<?>> expectation) {
        return CompletableFuture.allOf(IntStream.rangeClosed(1, GROUPS)
                .filter(other -> other != group)
                .mapToObj(expectation)
                .toArray(CompletableFuture<?>[]::new));
    }
}
