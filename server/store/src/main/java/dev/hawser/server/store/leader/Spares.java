package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.GroupContext;
import java.util.List;

/**
 * The other participants' parts of a small attempt, which its lane sent along with this group's own.
 *
 * <p>A prepared attempt holds back every view of this group until the others vote. Without spares, one gateway that
 * stalls or dies between sending two parts would so stall the whole cluster.
 *
 * @param attempts one for each participant, in their order, or none
 */
record Spares(Mailbox lane, List<Slice> attempts) {
    void relay(GroupContext context, List<Integer> groups, List<Integer> heardFrom) {
        for (int i = 0; i < Math.min(attempts.size(), groups.size()); i++) {
            int group = groups.get(i);
            if (group != context.group() && !heardFrom.contains(group)) {
                context.sendToGroup(group, new ToGroup.Relay(lane.server(), lane.number(), groups, attempts.get(i)));
            }
        }
    }
}
