package dev.hawser.replication.replica;

import dev.hawser.replication.Replica;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Reach;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's order to vote without proof, until the replica may follow it. If the replicas voted at once, damaged or
 * stale ones could outvote one that has lost nothing. So the election in which all take part, and the most complete log
 * wins, gets its chance first. Meanwhile the replica asks the others what they hold, and it waits for as long as any is
 * still reading its checkpoint.
 */
final class Force {
    private static final Logger LOG = LoggerFactory.getLogger(Force.class);

    /** How many election timeouts a replica waits for the others if it lacks data, or has not heard from the best log. Otherwise it waits for one. */
    private static final int INCOMPLETE_TIMEOUTS = 10;

    /**
     * The history that is given up may have had terms of which nobody here knows. Entries with the same term and index pass
     * for the same, so the group goes on far beyond those, and at a distance that another force is unlikely to choose.
     */
    private static final int SKIPPED_TERMS = 20_000;

    private final Context context;
    private Position floor = Position.START;
    private List<Integer> wanted = List.of();
    private List<Integer> holders = List.of();

    /** The replicas whose terms this one has gone beyond since it accepted the loss. */
    private final Set<Integer> passed = new TreeSet<>();

    private boolean ordered;
    private boolean lacksData;
    private int votesBeforeOrder;
    private long quietSinceMicros;
    private Reach surveyed = Reach.NONE;
    private Position surveyedFloor = Position.START;

    /** The end of the best log of which each other replica has told since the order. */
    private final Map<Integer, Position> seen = new TreeMap<>();

    Force(Context context) {
        this.context = context;
    }

    /** Tells whether the group may have been forced between these two entries. */
    static boolean liesBetween(Position earlier, Position later) {
        return later.term() - earlier.term() >= Replica.TELLING_TERMS;
    }

    void learn(Position floor, List<Integer> wanted, List<Integer> holders) {
        if (this.holders.isEmpty()) {
            // These have not been asked yet.
            quietSinceMicros = context.listenedMicros();
        }
        this.floor = floor;
        this.wanted = wanted;
        this.holders = holders;
    }

    /** Takes the order. Repeating it makes the wait neither shorter nor longer. */
    void order(Reach surveyed, Position surveyedFloor) {
        this.surveyed = surveyed;
        this.surveyedFloor = surveyedFloor;
        context.noteOrder(surveyedFloor);
        votesBeforeOrder = context.rejoiningVotes();
        if (!ordered) {
            ordered = true;
            lacksData = false;
            seen.clear();
            quietSinceMicros = context.listenedMicros();
        }
    }

    void onAnswer(int from, Message.Holding holding) {
        if (holding.isStarting()) {
            quietSinceMicros = context.listenedMicros();
        } else {
            seen.merge(from, holding.last(), Position::max);
        }
    }

    /**
     * Sees a message before the participant does. Another replica may know a far later term, as an earlier force leaves one and
     * an empty disk knows none. So this one goes beyond the term of each that it meets in an election, but only once, or two
     * would outbid each other for ever.
     */
    void onMessage(Participant participant, int from, Envelope envelope) {
        Message message = envelope.message();
        boolean elects = message instanceof Message.VoteRequest
                || message instanceof Message.Vote
                || message instanceof Message.Abstention;
        if (elects && context.acceptsLoss() && participant.status().leader() == 0 && passed.add(from)) {
            if (participant.status().term() - envelope.term() < SKIPPED_TERMS) {
                skipTerms(participant, envelope.term());
            }
        }
    }

    private void skipTerms(Participant participant, int heardTerm) {
        participant.skipTerms(heardTerm, context.loop.random().nextInt(SKIPPED_TERMS, 2 * SKIPPED_TERMS));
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
        // An election since the order may have replaced runs that the survey still counted, and its leader does not
        // wait for a rejoining
        // voter to learn that. So that voter must not be forced by this order any more.
        ordered &= context.rejoiningVotes() == votesBeforeOrder;
        if (!ordered) {
            return List.of();
        }
        long quietMicros = context.listenedMicros() - quietSinceMicros;
        long timeoutMicros = context.settings.electionTimeoutMicros();
        boolean takesAVote = participant.status().leader() == 0 && mayJoinEmptiedVoters(participant);
        if (takesAVote && context.isAdmitted()) {
            // A newcomer that has run on has lost nothing, and needs the order only to stand.
            inquire(participant);
            if (quietMicros >= INCOMPLETE_TIMEOUTS * timeoutMicros) {
                ordered = false;
                joinVoters(participant);
            }
            return List.of();
        }
        if (context.isAdmitted() || participant.status().leader() != 0) {
            // A leader may be about to give up. If it does not, the order must not strike at some later outage.
            if (context.isAdmitted() || quietMicros >= INCOMPLETE_TIMEOUTS * timeoutMicros) {
                ordered = false;
            }
            return List.of();
        }
        lacksData |= context.log.isIncomplete();
        var furthest = new Reach(surveyed.last().max(surveyedFloor), surveyed.admissions());
        if (!context.acceptsLoss()) {
            passed.clear();
            skipTerms(participant, furthest.last().term());
        }
        context.acceptLoss(leastAccepted());
        inquire(participant);

        boolean isEmpty = participant.last().equals(Position.START);
        Position bestSeen = bestSeenOn(seen.keySet());
        boolean missesALog = participant.last().max(bestSeen).isBefore(surveyed.last());
        if (quietMicros
                < (lacksData || isEmpty || missesALog || takesAVote ? INCOMPLETE_TIMEOUTS : 1) * timeoutMicros) {
            return List.of();
        }
        context.force(furthest);
        if (!isEmpty && hasBestLog(participant) && areVotersGone(participant)) {
            // Each replica that does this names the wanted voters and itself, so the majorities of any two have a voter
            // in common.
            assumeVoters(participant, wanted);
        } else if (takesAVote) {
            joinVoters(participant);
        }
        // The replica keeps the order until the directory, which may be stopped too, has said who should vote.
        ordered = wanted.isEmpty();
        return isEmpty
                        && bestSeen.equals(Position.START)
                        && !Set.copyOf(wanted).equals(Set.copyOf(participant.voters()))
                ? wanted
                : List.of();
    }

    private Position leastAccepted() {
        return surveyed.last().min(surveyedFloor);
    }

    private void inquire(Participant participant) {
        Set<Integer> others = new TreeSet<>(holders);
        others.addAll(participant.members());
        others.remove(context.self);
        others.forEach(server -> context.send(server, new Message.Inquiry()));
    }

    private boolean hasBestLog(Participant participant) {
        return !participant.last().isBefore(bestSeenOn(seen.keySet()).max(surveyed.last()));
    }

    /** The directory's word on the holders counts only against a log that is older than its floor, as it may be the older one itself. */
    private boolean areVotersGone(Participant participant) {
        List<Integer> voters = participant.voters();
        return participant.last().isBefore(floor)
                && holders.contains(context.self)
                && 2 * voters.stream().filter(holders::contains).count() <= voters.size();
    }

    /**
     * Tells whether this replica has the best log but no vote, and no voter has a log that the order lets anybody back.
     */
    private boolean mayJoinEmptiedVoters(Participant participant) {
        List<Integer> voters = participant.voters();
        return !voters.contains(context.self)
                && hasBestLog(participant)
                && bestSeenOn(voters).isBefore(leastAccepted());
    }

    /**
     * If the voters are odd in number, a majority of them and this replica includes a majority of them alone, so one that is out of reach
     * cannot lead beside it. Otherwise there must be no other candidate.
     */
    private void joinVoters(Participant participant) {
        if (participant.voters().size() % 2 == 1 || isOnlyCandidate(participant)) {
            assumeVoters(participant, participant.voters());
        }
    }

    /** Tells whether all other members have told of shorter logs. Of two newcomers with the same log, the one with the lower id stands. */
    private boolean isOnlyCandidate(Participant participant) {
        Position own = participant.last();
        return participant.members().stream()
                .filter(member -> member != context.self)
                .allMatch(member -> {
                    Position theirs = seen.get(member);
                    return theirs != null && (theirs.isBefore(own) || (theirs.equals(own) && context.self < member));
                });
    }

    private Position bestSeenOn(Collection<Integer> servers) {
        return servers.stream()
                .map(server -> seen.getOrDefault(server, Position.START))
                .reduce(Position.START, Position::max);
    }

    private void assumeVoters(Participant participant, List<Integer> others) {
        Set<Integer> voters = new TreeSet<>(others);
        voters.add(context.self);
        LOG.warn(
                "The voters in the best log of group {} cannot elect it. The group goes on with servers {}.",
                context.group,
                voters);
        participant.assumeVoters(List.copyOf(voters));
    }
}
