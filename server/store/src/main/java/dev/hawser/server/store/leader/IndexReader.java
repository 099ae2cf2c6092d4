package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.lookup.SoughtValues;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Indexes;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.memory.LargeAnswers;
import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.index.Holders;
import dev.hawser.server.store.index.ValueIndex;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers lookups in the group's indexes, as the {@link Extractor} answers reads, and has the log enforce the unique ones. */
final class IndexReader {
    private static final int MAX_HITS = 25_000;
    private static final int MAX_BYTES = 8 << 20;
    private static final int SHOWN_DUPLICATES = 10;
    private static final Problem TOO_MANY = new Problem(
            Problem.Code.INVALID,
            "over 25,000 objects, or 8 MiB, have that value; index a field that tells them apart, or scan the shares");
    private static final Problem CHANGED = new Problem(
            Problem.Code.UNAVAILABLE, "an index has just been created or dropped, and not all servers have heard");
    private static final Problem BUILDING =
            new Problem(Problem.Code.UNAVAILABLE, "the index is being built, which waits while the cluster is full");
    private static final Problem SPLIT = new Problem(
            Problem.Code.UNAVAILABLE,
            "the index is being built, which waits until its shares are in one group again; see 'hawser status'");

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final WaitingReads waiting;
    private final IntSupplier storeSet;
    private Indexes ordered = Indexes.NONE;

    IndexReader(GroupContext context, GroupState state, Batcher batcher, WaitingReads waiting, IntSupplier storeSet) {
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        this.waiting = waiting;
        this.storeSet = storeSet;
    }

    /**
     * Logs each order, so that no later leader answers from an index that it has dropped. Writers wait for an index that is enforced, so one
     * is added only once it has been built. But every group enforces one that is split, so that its writers wait until that is over.
     */
    void enforce(Indexes ordered) {
        this.ordered = ordered;
        Indexes logged = state.uniqueIndexes();
        Indexes wanted = ordered.enforcedBy(context.group());
        var ready = new Indexes(
                ordered.orderedAt(),
                ordered.all().stream()
                        .filter(entry -> isSplit(entry.serial())
                                || (wanted.all().contains(entry)
                                        ? logged.all().contains(entry) || whole(entry.serial()) != null
                                        : logged.all().contains(entry) && logged.orderedAt() == ordered.orderedAt()))
                        .toList());
        if (!logged.orLater(ready).equals(logged) && !batcher.isFull()) {
            batcher.log(new Command.EnforceIndexes(ready), Batcher.Haste.NEXT, Batcher.Callback.NONE);
        }
    }

    void onAsk(int server, ToGroup.AskHolders ask) {
        Mailbox lane = ToHistory.ofLane(server, ask.lane());
        var question = new LargeAnswers.Question(lane, ask.request());
        if (waiting.large().absorbsRepeat(question)) {
            return;
        }
        ValueIndex index = whole(ask.index());
        // All attempts that were decided before a unique index was enforced come before the batch that this waits for.
        if (index == null
                || (index.entry().isUnique() && !state.uniqueIndexes().all().contains(index.entry()))) {
            context.courier()
                    .send(lane, new ToHistory.Unreadable(ask.request(), isSplit(ask.index()) ? SPLIT : BUILDING));
        } else {
            waiting.whenReached(question, ask.time(), true, start -> answer(lane, ask, start));
        }
    }

    void onAsk(int server, ToGroup.AskExtent ask) {
        waiting.afterBatch(ask.time(), () -> {
            var extent = new ToHistory.Extent(ask.request(), state.highestShareEverMet(), state.mostGroups());
            context.courier().send(ToHistory.ofLane(server, ask.lane()), extent);
        });
    }

    private boolean isSplit(long serial) {
        ValueIndex index = state.indexes().get(serial);
        return index != null && index.isSplit();
    }

    private @Nullable ValueIndex whole(long serial) {
        ValueIndex index = state.indexes().get(serial);
        return index != null && index.isWhole() ? index : null;
    }

    private void answer(Mailbox lane, ToGroup.AskHolders ask, WaitingReads.Start start) {
        ValueIndex index = whole(ask.index());
        Problem problem = index == null ? BUILDING : new Search(lane, ask, index, start).run();
        if (problem != null) {
            context.courier().send(lane, new ToHistory.Unreadable(ask.request(), problem));
        }
    }

    private final class Search {
        private final Mailbox lane;
        private final ToGroup.AskHolders ask;
        private final ValueIndex index;

        private final WaitingReads.Start start;

        private final IntMap<ShareEntry> shares = new IntMap<>();
        private final long beganMicros = context.nowMicros();
        private boolean admitted;
        private long bytes;

        Search(Mailbox lane, ToGroup.AskHolders ask, ValueIndex index, WaitingReads.Start start) {
            this.lane = lane;
            this.ask = ask;
            this.index = index;
            this.start = start;
        }

        /** Answers now or later, or returns why it cannot. */
        @Nullable
        Problem run() {
            if (ordered.orderedAt() < state.uniqueIndexes().orderedAt()
                    || !ordered.all().contains(index.entry())) {
                return CHANGED;
            }
            for (int id : ask.shares()) {
                ShareEntry share = index.followed(id, state.moves().placeOf(id).move());
                // The directory lists a deleted share until its doubts have ended. The index drops it within a tick.
                boolean isDeleted = state.deleted().contains(id);
                if (share == null && isDeleted) {
                    continue;
                } else if (share == null || isDeleted) {
                    return ToHistory.Unreadable.ELSEWHERE;
                }
                shares.put(id, share);
            }
            if (index.hasShareAbove(ask.highestShare())) {
                return ToHistory.Unreadable.ELSEWHERE;
            }
            List<Slice> values = isForDuplicates() ? List.of(duplicatedValue()) : SoughtValues.in(ask.value());
            List<Integer> holders = new ArrayList<>();
            int most = isForDuplicates() ? SHOWN_DUPLICATES : MAX_HITS + 1;
            long lastRemoval = 0;
            for (long hash : values.stream().mapToLong(index::hashOf).distinct().toArray()) {
                lastRemoval = Math.max(lastRemoval, index.lastRemovalOf(hash));
                for (int holder = index.first(hash);
                        holder != Holders.NONE && holders.size() < most;
                        holder = index.holders().next(holder)) {
                    holders.add(holder);
                    if (holders.size() > context.sizeOf(Size.FEW_HITS) && mustWait()) {
                        return null;
                    }
                }
            }
            Problem problem = holders.size() > MAX_HITS ? TOO_MANY : read(holders, values, lastRemoval);
            if (admitted) {
                waiting.large()
                        .onSent(question(), Math.max(bytes, waiting.large().leastBytes()), beganMicros);
            }
            return problem;
        }

        /** Is asked once the answer has turned out to be large. */
        private boolean mustWait() {
            admitted = admitted || waiting.large().admits(question(), () -> answer(lane, ask, start));
            return !admitted;
        }

        private LargeAnswers.Question question() {
            return new LargeAnswers.Question(lane, ask.request());
        }

        private @Nullable Problem read(List<Integer> holders, List<Slice> values, long lastRemoval) {
            List<Hit> hits = new ArrayList<>();
            long since = lastRemoval;
            for (int holder : holders) {
                ShareEntry share = shares.get(index.holders().share(holder));
                if (share == null) {
                    continue;
                }
                Key key = index.holders().key(holder);
                ShareObjects objects = state.shareFor(share.id(), key);
                byte[] object = objects.objectAt(key);
                since = Math.max(since, objects.lastWriteOf(key));
                if (object != null && hasAny(object, values)) {
                    hits.add(new Hit(share.name(), share.generation(), key, Slice.of(object)));
                    bytes += share.name().length() + key.length() + object.length;
                }
                if (bytes >= waiting.large().leastBytes() && mustWait()) {
                    return null;
                } else if (bytes > MAX_BYTES && !isForDuplicates()) {
                    return TOO_MANY;
                }
            }
            sendOrWait(hits, since, values);
            return null;
        }

        private void sendOrWait(List<Hit> hits, long since, List<Slice> values) {
            Predicate<Attempt> mayChangeIt =
                    writer -> values.stream().anyMatch(value -> mayChangeAnswer(writer, value));
            long through = waiting.timeHeldFor(ask.time());
            for (Prepared writer : state.undecided().all()) {
                if (!mayChangeIt.test(writer.attempt())) {
                    continue;
                }
                long below = writer.earliestTime() - 1;
                if (start.awaits(writer) || below < Math.max(since, ask.time())) {
                    waiting.untilDecided(
                            writer,
                            new WaitingReads.Read(question(), start, mayChangeIt, () -> answer(lane, ask, start)));
                    return;
                }
                through = Math.min(through, below);
            }
            context.courier()
                    .send(
                            lane,
                            new ToHistory.Holders(
                                    ask.request(),
                                    state.bookmark(context.group()),
                                    storeSet.getAsInt(),
                                    since,
                                    through,
                                    hits));
        }

        private boolean mayChangeAnswer(Attempt writer, Slice value) {
            for (Part part : writer.parts()) {
                for (Write write : shares.get(part.share()) == null ? List.<Write>of() : part.writes()) {
                    Key key = write.key();
                    if (index.covers(key.bytes(), 0, key.length())
                            && (isForDuplicates()
                                    || index.has(write.carriedFields(), value)
                                    || index.has(
                                            state.shareFor(part.share(), key).objectAt(key), value))) {
                        return true;
                    }
                }
            }
            return false;
        }

        private boolean hasAny(byte[] object, List<Slice> values) {
            return values.stream().anyMatch(value -> index.has(object, value));
        }

        private boolean isForDuplicates() {
            return ask.value().length() == 0;
        }

        private Slice duplicatedValue() {
            int holder = index.someDuplicate();
            byte[] object = holder == Holders.NONE
                    ? null
                    : state.share(index.holders().share(holder))
                            .objectAt(index.holders().key(holder));
            return object == null ? ask.value() : index.valueOf(object);
        }
    }
}
