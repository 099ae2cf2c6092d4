package dev.hawser.server.store.leader;

import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.Replica;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.peers.FinalPiece;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A leader's part in a merge, once the survivor has all shares. Any other group ends its log. The survivor pulls each final state into its
 * own log, one piece at a time, and a new leader starts again with those that are not whole.
 */
final class MergeOrders {
    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final Replica replica;
    private final Map<Integer, Pull> pulls = new TreeMap<>();

    MergeOrders(GroupContext context, GroupState state, Batcher batcher, Replica replica) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        this.replica = replica;
    }

    /** Takes the next steps, at every tick, and returns the groups that the directory should retire. */
    List<Integer> pursue(Layout layout) {
        if (context.group() == Merges.SURVIVOR && lacksARetiredGroup(layout) && !batcher.isFull()) {
            // The directory hears of a final state only from this log. A deposed leader may lack one too, but can apply
            // no batch.
            batcher.log(null, Haste.NEXT, unused -> {
                if (lacksARetiredGroup(layout)) {
                    replica.stopFork("the directory");
                }
            });
        }
        if (layout.merges().phase() != Merges.Phase.RETIRING_GROUPS || batcher.isFull()) {
            return List.of();
        }
        if (context.group() != Merges.SURVIVOR) {
            batcher.log(new Command.EndGroup(), Haste.NEXT, Batcher.Callback.NONE);
            return List.of();
        }
        List<Integer> taken = new ArrayList<>();
        for (int group : layout.dataGroups()) {
            if (has(group)) {
                taken.add(group);
            } else if (group != Merges.SURVIVOR) {
                pulls.computeIfAbsent(group, Pull::new).tick();
            }
        }
        return taken;
    }

    void onFinalState(ToGroup.FinalState message) {
        Pull pull = pulls.get(message.piece().group());
        if (pull != null) {
            pull.take(message);
        }
    }

    /** The survivor serves the retired group's shares, so it is the one to stop if that group's history turns out to lack something. */
    void onForRetired(int server, ToGroup.ForRetired message) {
        GroupState retired = state.retiredGroups().stateOf(message.group());
        if (retired != null) {
            new FinalAnswers(context, message.group(), retired, replica::stopFork)
                    .handle(server, (ToGroup) message.message());
        }
    }

    private boolean has(int group) {
        return state.retiredGroups().stateOf(group) != null;
    }

    private boolean lacksARetiredGroup(Layout layout) {
        return IntStream.rangeClosed(1, layout.highestGroup())
                .anyMatch(group -> layout.isRetired(group) && !has(group));
    }

    private final class Pull {
        private final int group;
        private long pass;
        private int nextPiece;
        private boolean logging;
        private long askAtMicros = Long.MIN_VALUE;
        private long patienceMicros;

        Pull(int group) {
            this.group = group;
        }

        void tick() {
            if (!logging && context.nowMicros() >= askAtMicros) {
                // A slow link needs more time, and repeats would only add to its load.
                Silence silence = context.paths().silence();
                patienceMicros = Math.min(patienceMicros + silence.tickMicros(), silence.unreachableMicros());
                askAtMicros = context.nowMicros() + patienceMicros;
                context.sendToGroup(group, new ToGroup.AskFinalState(pass, nextPiece));
            }
        }

        void take(ToGroup.FinalState message) {
            FinalPiece piece = message.piece();
            if (logging || piece.number() != (message.pass() == pass ? nextPiece : 0)) {
                return;
            }
            pass = message.pass();
            nextPiece = piece.number() + 1;
            patienceMicros /= 2;
            logging = true;
            batcher.log(new Command.TakeFinalState(piece), Haste.NEXT, unused -> {
                logging = false;
                if (piece.last()) {
                    pulls.remove(group);
                } else {
                    askAtMicros = Long.MIN_VALUE;
                    tick();
                }
            });
        }
    }
}
