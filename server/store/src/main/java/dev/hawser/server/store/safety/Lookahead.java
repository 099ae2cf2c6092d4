package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Prefetcher;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.Entries;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prefetches the objects of the commands that are about to be decided or applied. It only reads, so no rule of the protocol rests on it. */
final class Lookahead {
    private final GroupState state;
    private final Prefetcher prefetcher = new Prefetcher();

    Lookahead(GroupState state) {
        this.state = state;
    }

    /** Prefetches for the first few items, and returns for how many it has done so. That is at least one, if there are any. */
    <T> int prefetch(Iterable<T> items, Function<T, @Nullable Command> commandOf) {
        int count = 0;
        for (Iterator<T> next = items.iterator(); next.hasNext() && !prefetcher.isFull(); count++) {
            Command command = commandOf.apply(next.next());
            if (command instanceof Command.Validate validate) {
                add(validate.attempt());
            } else if (command instanceof Command.Committed committed) {
                add(committed.entries().changes());
            } else if (command instanceof Command.Commit commit) {
                Prepared prepared = state.undecided.get(commit.attempt());
                if (prepared != null) {
                    add(prepared.attempt());
                }
            }
        }
        prefetcher.run();
        return count;
    }

    private void add(List<Entries.ShareChange> changes) {
        for (int i = 0; i < changes.size() && !prefetcher.isFull(); i++) {
            state.share(changes.get(i).share()).prefetchFor(changes.get(i).change(), prefetcher);
        }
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
