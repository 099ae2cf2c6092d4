package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.shares.SharePrefetcher;
import dev.hawser.server.store.log.Command;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prefetches the objects of the commands that are about to be decided or applied. It only reads, so no rule of the protocol rests on it. */
final class Lookahead {
    private static final int MAX_ITEMS = 128;

    private final GroupState state;
    private final SharePrefetcher prefetcher;

    Lookahead(GroupState state) {
        this.state = state;
        prefetcher = new SharePrefetcher(state::share);
    }

    /** Prefetches for the first few items, and returns for how many it has done so. That is at least one, if there are any. */
    <T> int prefetch(Iterable<T> items, Function<T, @Nullable Command> commandOf) {
        int count = 0;
        for (Iterator<T> next = items.iterator();
                next.hasNext() && count < MAX_ITEMS && !prefetcher.isFull();
                count++) {
            Command command = commandOf.apply(next.next());
            if (command instanceof Command.Validate validate) {
                addToDecide(validate.attempt());
            } else if (command instanceof Command.Commit commit) {
                Prepared prepared = state.undecided.get(commit.attempt());
                if (prepared != null) {
                    addToCommit(prepared.attempt());
                }
            }
        }
        prefetcher.run();
        return count;
    }

    /** A read is mostly settled by the {@link RecentWrites}, and a put or a patch is decided without its object. */
    private void addToDecide(Attempt attempt) {
        for (Part part : attempt.parts()) {
            for (Guard guard : part.guards()) {
                prefetcher.add(part.share(), guard.key().hashCode());
            }
            for (Write write : part.writes()) {
                if (!(write instanceof Change.Put || write instanceof Change.Patch)) {
                    prefetcher.add(part.share(), write.key().hashCode());
                }
            }
        }
    }

    private void addToCommit(Attempt attempt) {
        for (Part part : attempt.parts()) {
            for (int i = 0; i < part.writes().size() && !prefetcher.isFull(); i++) {
                prefetcher.add(part.share(), part.writes().get(i).key().hashCode());
            }
        }
    }
}
