package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.directory.Indexes;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.peers.Eras;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.shares.SharePrefetcher;
import dev.hawser.server.store.history.Consumers;
import dev.hawser.server.store.history.Recorder;
import dev.hawser.server.store.history.ReplicaHistory;
import dev.hawser.server.store.index.ValueIndex;
import dev.hawser.server.store.ledger.Ages;
import dev.hawser.server.store.ledger.Ledger;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All that a group's replicas agree on. Only an {@link Applier} changes that. */
public final class GroupState extends GroupView {
    /** The folders of format 8 and before kept only so many eras, and so may lack the first ones. */
    private static final int ERAS_OF_FORMAT_8 = 16_384;

    final LaggingShares objects = new LaggingShares();
    final Ledger ledger = new Ledger();
    final ReturnedValues returned = new ReturnedValues(this);
    final Ages ages = new Ages();
    final Moves moves = new Moves(this);
    final PastForces pastForces = new PastForces(this);
    final RetiredGroups retiredGroups = new RetiredGroups();
    final long bornAfter;
    final Consumers consumers = new Consumers();

    boolean hasHistory;

    /** No part of the state: what this replica has built of each index, by its serial number. */
    private final Map<Long, ValueIndex> indexes = new TreeMap<>();

    /** No part of the state: room in which the applier builds a batch's feed, and each entry of it. */
    final ByteWriter feedRoom = new ByteWriter();

    final ByteWriter entryRoom = new ByteWriter();
    final SharePrefetcher prefetcher = new SharePrefetcher(objects::lagging);
    final CommitApplier commitApplier = new CommitApplier(this);

    /** No part of the state: what this replica has decided as a leader. That knows in which keys the shares lag. */
    @Nullable
    DecidedState decided;

    long index;
    int highestPartner;
    long deletionVersion;
    Eras eras = Eras.NONE;
    boolean isFinal;

    /** Group 1 hears of each growth before it takes place. This is the highest number of groups that it has heard of, or 0. */
    int expectedGroups;

    /** The term of the last batch, and its place in that term. */
    int term;

    long batchNumber;

    /** The highest version of the set of stores that the log has noted. */
    int storeSetVersion;

    /** Worked out once after each batch, as that looks at every undecided attempt. */
    @Nullable
    ClosedTimes closed;

    /** Makes an empty state that judges only ids born after the time by itself, as older ones may have been resolved without it. */
    public GroupState(long bornAfter) {
        this.bornAfter = bornAfter;
    }

    /** Makes a state for a shadow, which no log has led to. It has reached the time, and has had the objects from the start. */
    public static GroupState holding(Map<Integer, List<Change.Put>> objectsByShare, long last) {
        var state = new GroupState(0);
        objectsByShare.forEach((id, puts) -> {
            ShareObjects share = state.shareToWrite(id);
            puts.forEach(put -> share.apply(put, 1));
        });
        state.last = last;
        return state;
    }

    /** Returns the index of the last batch applied, or 0. */
    public long index() {
        return index;
    }

    /** Tells whether the group has ended its log, so that no batch may be applied any more. */
    public boolean isFinal() {
        return isFinal;
    }

    public RetiredGroups retiredGroups() {
        return retiredGroups;
    }

    /** Returns how far the log of this group has been applied. */
    public Bookmark bookmark(int group) {
        return new Bookmark(group, eras.at(index), index);
    }

    /** Has the history record all that is applied from now on. */
    public void recordIn(ReplicaHistory history) {
        recordWith(history.attach(consumers));
    }

    void recordWith(Recorder next) {
        objects.recordWith(next);
        if (hasHistory) {
            objects.beginHistory();
        }
    }

    /** Lets other threads change the objects and record the history, whenever that is work on more than so many bytes of commits. */
    public void shareWorkWith(List<? extends Executor> helpers, int leastBytes) {
        objects.shareWorkWith(helpers, leastBytes);
    }

    /** Returns once the history has been given all that has been applied. */
    public void catchUp() {
        objects.catchUp();
    }

    /** Tells whether catching up would be quick. It is not for a while after a large commit. */
    public boolean isNearlyCaughtUp() {
        return objects.isNearlyCaughtUp();
    }

    /** Runs a task that needs {@link #share} and is in no hurry, either now or later on the group's loop, when it will hardly have to wait. */
    public void whenCaughtUp(Executor loop, Runnable task) {
        objects.whenCaughtUp(loop, task);
    }

    /** See {@link LaggingShares#readInTurn}. The group's thread never waits for it. */
    public <T> void readInTurn(int share, Function<ShareObjects, T> reader, Executor loop, Consumer<T> taker) {
        objects.readInTurn(share, reader, loop, taker);
    }

    IntMap<ShareObjects> shares() {
        return objects.current();
    }

    Recorder recorder() {
        return objects.recorder();
    }

    public boolean hasHistory() {
        return hasHistory;
    }

    public Consumers consumers() {
        return consumers;
    }

    public long bornAfter() {
        return bornAfter;
    }

    /** Returns the term of the last batch. */
    public int term() {
        return term;
    }

    /** Returns the place of the last batch in its term. */
    public long batchNumber() {
        return batchNumber;
    }

    public Eras eras() {
        return eras;
    }

    /** Tells whether the bookmark lies in the log that has been applied. */
    public boolean holds(Bookmark bookmark) {
        return eras.hold(bookmark, index);
    }

    /** Tells whether the group lacks what the leader of that term had committed. */
    public boolean hasLost(Progress seen) {
        return lacks(seen.bookmark()) && !pastForces.excuse(seen.term());
    }

    /** Tells whether the bookmark is known to lie outside the log that has been applied. */
    public boolean lacks(Bookmark bookmark) {
        return !holds(bookmark) && bookmark.index() > forgottenThrough();
    }

    /** Returns the last index of an era. One that has been forgotten is taken on trust to have lasted until the oldest that has not. */
    public long endOf(long era) {
        long end = eras.endOf(era, index);
        return end > 0 ? end : Math.max(0, forgottenThrough());
    }

    private long forgottenThrough() {
        return eras.all().size() >= ERAS_OF_FORMAT_8 ? eras.all().get(0).firstIndex() - 1 : -1;
    }

    void beginEra(long id) {
        // Indexes skip Raft's own entries, and a lost batch may have had one of those that this batch skips.
        eras = eras.begin(id, index + 1);
    }

    /** Returns the highest time that the group has given out or learned. */
    public long last() {
        return last;
    }

    /** Returns the time for each share at or below which nothing more will enter its log. */
    public ClosedTimes closed() {
        if (closed == null) {
            closed = ClosedTimes.of(last, undecided.holdsBelow(last));
        }
        return closed;
    }

    /** Returns what {@link #closed} would be after an empty batch with this stamp. */
    ClosedTimes closedThrough(long stamp) {
        return stamp <= last ? closed() : ClosedTimes.of(stamp, undecided.holdsBelow(stamp));
    }

    /** Returns the time up to which every proposal of this group, past or future, has been decided. */
    public long settled() {
        return undecided.belowAll(last);
    }

    /** Returns this group's word to a partner on the attempts that they share. */
    public Decided decidedWith(int partner, int group) {
        long through = last;
        NavigableSet<TxId> parked = new TreeSet<>();
        for (Prepared prepared : undecided.all()) {
            // A group never asks itself for a vote.
            if (partner == group || !prepared.groups().contains(partner)) {
                continue;
            }
            if (prepared.isParked() && parked.size() < Decided.MAX_PARKED) {
                parked.add(prepared.id().id());
            } else {
                through = Math.min(through, prepared.proposal() - 1);
            }
        }
        return new Decided(bookmark(group), through, parked);
    }

    /** See {@link Ledger#awaitedPartners}. */
    public NavigableSet<Integer> awaitedPartners() {
        return ledger.awaitedPartners();
    }

    /** Returns the highest group that this one has shared an attempt or a move with. */
    public int highestPartner() {
        return highestPartner;
    }

    void notePartners(List<Integer> groups) {
        if (groups.size() > 1) {
            groups.forEach(this::notePartner);
        }
    }

    void notePartner(int group) {
        highestPartner = Math.max(highestPartner, group);
    }

    public Ages ages() {
        return ages;
    }

    public Moves moves() {
        return moves;
    }

    public PastForces pastForces() {
        return pastForces;
    }

    public Indexes uniqueIndexes() {
        return uniqueIndexes;
    }

    public Map<Long, ValueIndex> indexes() {
        return indexes;
    }

    /** Returns the highest id of a share that has been written here, or 0. */
    public int highestShare() {
        int[] highest = {0};
        shares().forEach((id, share) -> highest[0] = id);
        return highest[0];
    }

    /** Also counts the shares that have moved, have been deleted, or are only in prepared attempts. */
    public int highestShareEverMet() {
        var ids = new IntSummaryStatistics();
        ids.accept(highestShare());
        ids.accept(deleted.highest());
        moves.places.forEach((id, place) -> ids.accept(id));
        undecided.all().forEach(prepared -> prepared.attempt().parts().forEach(part -> ids.accept(part.share())));
        return ids.getMax();
    }

    public ReadOnly readOnly() {
        return readOnly;
    }

    public Undecided undecided() {
        return undecided;
    }

    /** This may have to wait for the changes of the last few batches, so ordinary commits do without it. It is good until the next batch. */
    @Override
    public ShareObjects share(int id) {
        objects.catchUp();
        return objects.lagging(id);
    }

    /** Returns a share in which only this key may be looked up. A leader seldom has to wait for that. */
    public ShareObjects shareFor(int id, Key key) {
        DecidedState own = decidedIfCurrent();
        return own == null ? share(id) : own.writes.appliedAt(id, key);
    }

    @Override
    boolean mayBeWrittenAfter(int share, int keyHash, long time) {
        DecidedState own = decidedIfCurrent();
        return own == null || own.mayBeWrittenAfter(share, keyHash, time);
    }

    @Override
    boolean isWrittenAfter(int share, Key key, long time) {
        DecidedState own = decidedIfCurrent();
        return own == null
                ? lastWriteOf(share, key) > time
                : own.writes.isWrittenAfter(share, key, time, /* mustBeApplied= */ true);
    }

    /** Unlike a look at {@link #shareFor}, this does not make a leader wait for the objects' thread. */
    public long lastWriteOf(int share, Key key) {
        DecidedState own = decidedIfCurrent();
        return own == null ? share(share).lastWriteOf(key) : own.writes.lastAppliedWriteOf(share, key);
    }

    /** Returns a time at which a view holds all writes to the span. */
    public long completeAt(int share, Span span) {
        long written =
                span instanceof Key key ? lastWriteOf(share, key) : share(share).lastWrite();
        // The horizon is read last, as it rises before a delete is forgotten.
        return Math.max(written, objects.lagging(share).horizon());
    }

    /** Does the same as advice, and in a leader at next to no cost. Its time may be later, and may be that of a write that is only decided. */
    public long completeBy(int share, Span span) {
        DecidedState own = decidedIfCurrent();
        return own != null && span instanceof Key key
                ? Math.max(own.writes.completeBy(share, key), Math.min(last, objects.forgottenThrough()))
                : completeAt(share, span);
    }

    @Override
    boolean hasForgottenDeleteAfter(int share, long time) {
        DecidedState own = decidedIfCurrent();
        return (own == null || own.mayHaveForgottenDeleteAfter(time))
                && time < (time < objects.forgottenThrough() ? share(share) : objects.lagging(share)).horizon();
    }

    @Nullable
    DecidedState decidedIfCurrent() {
        return decided != null && decided.appliedIndex == index ? decided : null;
    }

    /** Returns the shares on which no attempt may pass any more. */
    public IdRanges deleted() {
        return deleted;
    }

    /** Returns the highest version of the directory from which a ticket to delete a share in this group has been drawn, or 0. */
    public long deletionVersion() {
        return deletionVersion;
    }

    /** See {@link Ledger#fencedThrough}. */
    public long fencedThrough() {
        return ledger.fencedThrough();
    }

    /** Tells whether a share has been deleted, and no commit is still on its way into it. That is final. */
    public boolean hasEnded(int share) {
        return deleted.contains(share) && !undecided.hasWriterOf(share);
    }

    @Override
    GroupState applied() {
        return this;
    }

    @Override
    void recordCommit(AttemptId attempt, Acknowledgement acknowledgement, long time, List<Integer> groups) {
        ledger.recordCommit(attempt, acknowledgement, time, groups);
    }

    @Override
    void recordDenial(AttemptId attempt, Denial.Reason reason) {
        ledger.recordDenial(attempt, reason);
    }

    @Override
    ShareObjects shareToWrite(int id) {
        objects.createIfAbsent(id);
        return share(id);
    }

    /** Returns about how much of the heap its shares take. */
    public long heldBytes() {
        return objects.totals().heldBytes()
                + ShareTotals.of(moves.inTransit.values()).heldBytes();
    }

    /** Returns about how much of the heap it takes in all. */
    public Heap.Use heapUse() {
        return plus(useBesideShares(), objects.totals());
    }

    /** Has the loop take the same, now or in a moment. A busy group's thread is spared the look at every share. */
    public void countHeapUse(Executor loop, Consumer<Heap.Use> taker) {
        Heap.Use beside = useBesideShares();
        objects.countInTurn(loop, totals -> taker.accept(plus(beside, totals)));
    }

    private Heap.Use useBesideShares() {
        return new Heap.Use(
                ShareTotals.of(moves.inTransit.values()).heldBytes() + eras.heldBytes(),
                ledger.heldBytes() + returned.heldBytes() + retiredGroups.heldBytes(),
                0);
    }

    /** Deletes count twice, for the copies that a gateway keeps and that a checkpoint in progress keeps alive. */
    private static Heap.Use plus(Heap.Use use, ShareTotals shares) {
        return new Heap.Use(
                use.objectBytes() + shares.heldBytes() - shares.deleteBytes(),
                use.historyBytes() + 2 * shares.deleteBytes(),
                (long) ShareObjects.OWN_BYTES * shares.shareCount());
    }

    /** Returns about how much of the heap a share took a moment ago, without waiting for the latest commits. */
    public long recentBytesOf(int share) {
        return objects.lagging(share).heldBytes();
    }

    /** Returns about how much of the heap each share took a moment ago, by id. */
    public Map<Integer, Long> bytesByShare() {
        return objects.bytesByShare();
    }

    /** Returns the shares that have an object in the range, in no order. */
    public List<Integer> sharesWithAnyOf(KeyRange range) {
        List<Integer> found = new ArrayList<>();
        shares().forEach((id, share) -> {
            if (share.objects().firstIn(range) != null) {
                found.add(id);
            }
        });
        return found;
    }

    public int shareCount() {
        return objects.shareCount();
    }

    public long objectCount() {
        return objects.totals().objectCount();
    }

    public int storeSetVersion() {
        return storeSetVersion;
    }

    /** Returns a time that is no lower than any commit or proposal in the log so far. */
    public long highestTime() {
        return undecided.all().stream().mapToLong(Prepared::earliestTime).reduce(last, Math::max);
    }

    /** Returns what the group has said of the attempt, or null if it has said nothing. */
    public @Nullable Vote voteOn(AttemptId attempt) {
        Prepared prepared = undecided.namesakeOf(attempt);
        if (prepared != null) {
            // That no needs no record. However the prepared attempt ends, the ledger then says the same.
            return prepared.id().equals(attempt) ? voteOn(prepared) : new Vote.No(Denial.of(Denial.Reason.ID_UNUSABLE));
        }
        Vote vote = ledger.voteOn(attempt);
        return vote == null ? null : vote.plus(returned.of(attempt.id(), attempt.number()));
    }

    public Vote voteOn(Prepared prepared) {
        return prepared.vote()
                .plus(returned.of(prepared.id().id(), prepared.id().number()));
    }

    /** See {@link ToLane.Fenced}. */
    public int mostGroups() {
        return pastForces.mayHideGroups() ? Integer.MAX_VALUE : expectedGroups;
    }

    /** Tells what became of an id, which must have been fenced: for the question's adopter, or without one, for good. */
    public ToLane.Fenced findingOn(Question question, int group) {
        if (question.attempt() != null) {
            return findingOn(question.attempt(), group);
        }
        TxId id = question.id();
        long adopter = question.adopter();
        long time = ledger.commitTimeOf(id);
        ToLane.Finding finding;
        if (time > 0) {
            finding = ToLane.Finding.COMMITTED;
        } else if (undecided.hasAttemptOf(id)) {
            finding = ToLane.Finding.UNDECIDED;
        } else if (ledger.hasExpired(id)) {
            finding = ToLane.Finding.EXPIRED;
        } else {
            // A group that has ended can log no adoption, and needs none, as no attempt passes there.
            finding = adopter == 0 || isFinal || adopter == ledger.adopterOf(id)
                    ? ToLane.Finding.NOTHING
                    : ToLane.Finding.TAKEN;
        }
        int attempt = ledger.committedAttemptOf(id);
        return new ToLane.Fenced(question, group, finding, time, attempt, mostGroups(), 0, returned.of(id, attempt));
    }

    /** A client that breaks the rules for ids can have other work commit under the id, even beside this attempt. */
    private ToLane.Fenced findingOn(AttemptId attempt, int group) {
        Question question = Question.about(attempt);
        if (voteOn(attempt) instanceof Vote.Committed committed) {
            return new ToLane.Fenced(
                    question,
                    group,
                    ToLane.Finding.COMMITTED,
                    committed.time(),
                    attempt.number(),
                    mostGroups(),
                    0,
                    committed.returned());
        }
        long othersTime = ledger.commitTimeOf(attempt.id());
        ToLane.Finding finding;
        if (undecided.hasAttemptOf(attempt.id())) {
            finding = ToLane.Finding.UNDECIDED;
        } else if (ledger.hasExpired(attempt.id())) {
            finding = ToLane.Finding.EXPIRED;
        } else {
            finding = othersTime > 0 ? ToLane.Finding.OTHER_WORK : ToLane.Finding.NOTHING;
        }
        return new ToLane.Fenced(question, group, finding, othersTime, 0, mostGroups(), 0);
    }
}
