package dev.hawser.replication.replica;

import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Message;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * An operator's order to vote without proof, until the replica may follow it. If the replicas voted at once, damaged or
 * stale ones could outvote one that has lost nothing. So the election in which all take part, and the most complete log
 * wins, gets its chance first. Meanwhile the replica asks the others what they hold, and it waits for as long as any is
 * still reading its checkpoint.
 */
final class Force {
    /** How many election timeouts a replica that lacks data waits for the others. One that does not waits for one. */
    private static final int INCOMPLETE_TIMEOUTS = 10;

    /**
     * The history that is given up may have had terms of which nobody here knows. Entries with the same term and index pass
     * for the same, so the group goes on far beyond those, and at a distance that another force is unlikely to choose.
     */
    private static final int SKIPPED_TERMS = 20_000;

    /** A group that is never forced takes far fewer terms to pass a replica by. */
    private static final int TELLING_TERMS = 1_000;

    private final Context context;
    private List<Integer> wanted = List.of();
    private List<Integer> holders = List.of();
    private boolean ordered;
    private boolean lacksData;
    private long quietSinceMicros;
    private boolean hasSeenALog;

    Force(Context context) {
        this.context = context;
    }

    /** Tells whether the group may have been forced between these two entries. */
    static boolean liesBetween(Position earlier, Position later) {
        return later.term() - earlier.term() >= TELLING_TERMS;
    }

    void learn(List<Integer> wanted, List<Integer> holders) {
        if (this.holders.isEmpty()) {
            // These have not been asked yet.
            quietSinceMicros = context.listenedMicros();
        }
        this.wanted = wanted;
        this.holders = holders;
    }

    /** Takes the order. Repeating it makes the wait neither shorter nor longer. */
    void order() {
        if (!ordered) {
            ordered = true;
            lacksData = false;
            hasSeenALog = false;
            quietSinceMicros = context.listenedMicros();
        }
    }

    void onAnswer(Message.Holding holding) {
        hasSeenALog |= holding.hasLog();
        if (holding.isStarting()) {
            quietSinceMicros = context.listenedMicros();
        }
    }

    /** Is {@link #tick} for a replica that is still reading its own checkpoint. */
    void tickWhileStarting() {
        quietSinceMicros = context.listenedMicros();
    }

    /**
     * Goes on with the order, if there is one.
     *
     * @return the voters with which the group must be founded anew now, or none. That takes a group that has left its
     *     founders, and of which no running replica has any log.
     */
    List<Integer> tick(Participant participant) {
        if (!ordered) {
            return List.of();
        }
        long quietMicros = context.listenedMicros() - quietSinceMicros;
        long timeoutMicros = context.settings.electionTimeoutMicros();
        if (context.isAdmitted() || participant.status().leader() != 0) {
            // A leader may be about to give up. If it does not, the order must not strike at some later outage.
            if (context.isAdmitted() || quietMicros >= INCOMPLETE_TIMEOUTS * timeoutMicros) {
                ordered = false;
            }
            return List.of();
        }
        lacksData |= context.log.isIncomplete();
        if (!context.acceptsLoss()) {
            participant.skipTerms(context.loop.random().nextInt(SKIPPED_TERMS, 2 * SKIPPED_TERMS));
        }
        context.acceptLoss();
        Set<Integer> others = new TreeSet<>(holders);
        others.addAll(participant.voters());
        others.remove(context.self);
        others.forEach(server -> context.send(server, new Message.Inquiry()));

        boolean isEmpty = participant.last().equals(Position.START);
        if (quietMicros < (lacksData || isEmpty ? INCOMPLETE_TIMEOUTS : 1) * timeoutMicros) {
            return List.of();
        }
        context.force();
        // An empty replica keeps the order until the directory, which may be stopped too, has said who should vote.
        ordered = isEmpty && wanted.isEmpty();
        return isEmpty && !hasSeenALog && !Set.copyOf(wanted).equals(Set.copyOf(participant.voters()))
                ? wanted
                : List.of();
    }
}
