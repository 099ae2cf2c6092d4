package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Command;
import java.util.List;

/** Prefetches the objects of the commands that are about to be applied. It only reads, so no rule of the protocol rests on it. */
final class Lookahead {
    private final GroupState state;
    private final Prefetcher prefetcher = new Prefetcher();

    Lookahead(GroupState state) {
        this.state = state;
    }

    /** Prefetches for at least one command from the index on, and returns the index of the first that it has left out. */
    int prefetch(List<Command> commands, int from) {
        int next = from;
        while (next < commands.size() && !prefetcher.isFull()) {
            Command command = commands.get(next++);
            if (command instanceof Command.Validate validate) {
                add(validate.attempt());
            } else if (command instanceof Command.Commit commit) {
                Prepared prepared = state.undecided.get(commit.attempt());
                if (prepared != null) {
                    add(prepared.attempt());
                }
            }
        }
        prefetcher.run();
        return next;
    }

    private void add(Attempt attempt) {
        for (int i = 0; i < attempt.parts().size() && !prefetcher.isFull(); i++) {
            add(attempt.parts().get(i));
        }
    }

    private void add(Part part) {
        ShareObjects share = state.share(part.share());
        List<Write> writes = part.writes();
        List<Span> reads = part.reads();
        for (int i = 0; i < writes.size() && !prefetcher.isFull(); i++) {
            share.prefetchFor(writes.get(i), prefetcher);
        }
        // Most attempts write just what they have read.
        for (int i = 0; reads.size() > writes.size() && i < reads.size() && !prefetcher.isFull(); i++) {
            if (reads.get(i) instanceof Key key) {
                prefetcher.add(share.objects(), key);
            }
        }
    }
}
