package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays a batch of folder format 5, whose log holds attempts and not their effects. Each is decided when its batch is applied, so no
 * log is rewritten, and nobody needs to know how much of its tail is committed.
 *
 * <p>The votes must be those that were given then. Today's {@link Rules} give the same. Before they are changed in a way that could give
 * another vote, this class must get a copy of them.
 */
final class LoggedAttempts {
    private static final int VERSION = 1;

    private LoggedAttempts() {}

    static boolean areIn(byte[] batch) {
        return batch[0] == VERSION;
    }

    static Applier.Result replay(GroupState state, long index, byte[] batch) {
        var in = new ByteReader(batch, 1, batch.length - 1);
        var applier = new Applier(state, index, in.readVarint());
        var rules = new Rules(state, new Effort(state, true), in.readVarint());
        List<Command> commands = Command.readAll(in);
        List<@Nullable Vote> votes = new ArrayList<>();
        for (Command command : commands) {
            if (command instanceof Command.Retired.ForbidGrowth) {
                rules.forbidGrowth();
            }
            votes.add(
                    command instanceof Command.Validate validate
                            ? decide(validate, state, rules, applier)
                            : applier.apply(command));
        }
        return applier.finish(votes);
    }

    private static @Nullable Vote decide(Command.Validate command, GroupState state, Rules rules, Applier applier) {
        var id = AttemptId.of(command.attempt());
        Vote earlier = state.voteOn(id);
        if (earlier != null) {
            return earlier;
        }
        Vote vote = rules.voteOn(command, applier.fedBytes(), false);
        if (vote instanceof Vote.No no) {
            applier.apply(new Command.Deny(id, no.denial()));
        } else if (vote instanceof Vote.Yes yes) {
            applier.apply(new Command.Prepare(command.groups(), command.attempt(), yes.proposal(), command.author()));
        } else if (vote instanceof Vote.Committed committed) {
            applier.commit(command.attempt(), committed.time(), command.groups());
        }
        return vote;
    }
}
