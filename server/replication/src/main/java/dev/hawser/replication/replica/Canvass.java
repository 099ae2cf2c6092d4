package dev.hawser.replication.replica;

import dev.hawser.replication.log.Gaps;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Message;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader whose forced log lacks the directory's floor ask the holders, if some of them are not its voters. Its election then
 * says nothing of them, and they may have gone on confirming without it. One that has the floor holds the leader up for the whole
 * term, or until it no longer has it, as its next restart must not give its commits up.
 */
final class Canvass {
    private static final Logger LOG = LoggerFactory.getLogger(Canvass.class);
    private static final int SILENT_TIMEOUTS = 4;

    private final Context context;
    private final Set<Integer> objectors = new TreeSet<>();
    private int term;
    private Position floor = Position.START;
    private Gaps gaps = Gaps.NONE;
    private List<Integer> asked = List.of();
    private long quietSinceMicros;

    Canvass(Context context) {
        this.context = context;
    }

    /** Tells whether the leader must wait. It asks once for each term and floor. */
    boolean holdsUp(Participant participant, Position groupsFloor, List<Integer> holders) {
        if (term != context.log.state().term() || !floor.equals(groupsFloor)) {
            term = context.log.state().term();
            floor = groupsFloor;
            gaps = participant.gaps();
            asked = gaps.cover(floor) && !participant.voters().containsAll(holders)
                    ? holders.stream().filter(server -> server != context.self).toList()
                    : List.of();
            objectors.clear();
            quietSinceMicros = context.listenedMicros();
        }
        return !asked.isEmpty();
    }

    void tick() {
        long quietMicros = context.listenedMicros() - quietSinceMicros;
        if (term != context.log.state().term()
                || (objectors.isEmpty() && quietMicros >= SILENT_TIMEOUTS * context.settings.electionTimeoutMicros())) {
            asked = List.of();
        }
        asked.forEach(server -> context.send(server, new Message.Inquiry()));
    }

    void onAnswer(int from, Message.Holding holding) {
        if (!asked.contains(from)) {
            return;
        }
        if (holding.isStarting()) {
            quietSinceMicros = context.listenedMicros();
        } else if (!gaps.passOver(floor, holding.last())) {
            objectors.remove(from);
        } else if (objectors.add(from)) {
            LOG.error(
                    "Group {} serves nobody, as a force has made it go on without commits that server {} has. See 'When a group"
                            + " has two histories' in docs/operations.md.",
                    context.group,
                    from);
        }
    }
}
