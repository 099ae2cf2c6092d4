package dev.hawser.server.store.leader;

import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.group.DirectoryMachine;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.safety.Findings;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;

/**
 * Keeps group 1's note of how many groups there may be, by which gateways do without the directory. The directory raises it before each
 * growth. If the growth then fails, this leader has the directory give up all that group 1 has answered for, and logs the true number.
 */
final class ExpectedGroups {
    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private long quietSinceMicros;

    /** The question to the directory, or 0 if a growth has been announced since, which its answer may lack. */
    private long question;

    ExpectedGroups(GroupContext context, GroupState state, Batcher batcher) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        quietSinceMicros = context.nowMicros();
    }

    /** Each fence in the log either comes before this, and is told, or comes after it, and its answer names the new groups. So does each page of the history. */
    void tellFences(int server, ToGroup.AskFenced ask) {
        question = 0;
        quietSinceMicros = context.nowMicros();
        if (!batcher.isFull()) {
            batcher.log(
                    new Command.ExpectGroups(ask.groups()),
                    Haste.NEXT,
                    unused -> sendToDirectory(
                            server,
                            DirectoryMachine.recalledFence(ask, Math.max(state.fencedThrough(), state.last()))));
        }
    }

    /** It leaves a growth the time that it may take. Only that order's speed rests on this. */
    void tick() {
        if (context.group() == Findings.ARBITER
                && state.mostGroups() > context.roster().highestGroup()
                && context.nowMicros() - quietSinceMicros
                        >= context.paths().silence().patienceMicros()) {
            question = context.loop().random().nextLong() | 1;
            quietSinceMicros = context.nowMicros();
            context.roster()
                    .servers()
                    .forEach(server -> sendToDirectory(server, DirectoryMachine.countGroups(question)));
        }
    }

    void take(ToGroup.GroupsCounted counted) {
        if (counted.request() == question && !batcher.isFull()) {
            question = 0;
            batcher.log(new Command.SettleGroups(counted.groups()), Haste.NEXT, Batcher.Callback.NONE);
        }
    }

    private void sendToDirectory(int server, Message message) {
        context.courier().send(new Mailbox(server, Mailbox.Kind.GROUP, Directory.GROUP), message);
    }
}
