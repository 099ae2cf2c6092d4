package dev.hawser.server.store;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.memory.Size;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.Roster;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.feed.FeedTail;
import dev.hawser.server.store.feed.FollowerFeeds;
import dev.hawser.server.store.history.ReplicaHistory;
import dev.hawser.server.store.index.Indexer;
import dev.hawser.server.store.leader.EndedLeader;
import dev.hawser.server.store.leader.Leader;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.GroupCheckpoint;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.ParallelLoad;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This server's replica of one group of shares. All methods are called on the group's loop. */
public final class StoreGroup {
    private static final int REPORT_LIMIT = 10;
    private static final long NOTICEABLE_DOUBT_MICROS = Micros.ofMillis(500);
    private static final int TIDY_PERIOD_TICKS = 10;

    private final GroupContext context;
    private final long bornAfter;
    private final FeedTail tail;
    private final ReplicaHistory history;
    private final List<? extends Executor> helpers;
    private GroupState state;
    private Indexer indexer;
    private @Nullable Replica replica;
    private @Nullable Leader leader;
    private @Nullable FollowerFeeds following;
    private @Nullable EndedLeader endedLeader;
    private @Nullable Timer aging;
    private @Nullable Timer tidying;
    private @Nullable Shares shares;

    private Understudy understudy = Understudy.NONE;
    private long commits;
    private long commitsAtLastLook;
    private int termAtLastLook;
    private long denials;
    private int ledTerm;

    /** Nobody replays a retired group's log, so it hands over its final state only once its history is durable. */
    private BooleanSupplier isEndOfHistorySynced = () -> true;

    /** The size of the objects when they were last counted, and by how much that has fallen in all. */
    private long objectBytes;

    private long droppedBytes;
    private long countDataAtMicros = Long.MIN_VALUE;

    /** Counts are numbered, as the result of one may come after a later one's, or after its state has gone. */
    private long countsBegun;

    private long countsOutdated;
    private boolean isHeldBack;

    /** Makes a replica of a group that judges only ids born after the given time by itself. The first helper is a second thread for its objects, and all help to load its checkpoint and to replay its log. */
    public StoreGroup(
            int group,
            long bornAfter,
            Loop loop,
            List<? extends Executor> helpers,
            ClusterClock clock,
            Paths paths,
            Roster roster,
            StoreSettings settings,
            MemoryBudget memory,
            Heap heap,
            Meters meters,
            ReplicaHistory history) {
        this.history = history;
        this.helpers = helpers;
        this.bornAfter = bornAfter;
        context = new GroupContext(
                group,
                loop,
                new Courier(paths, loop, clock),
                clock,
                paths,
                roster,
                settings,
                memory,
                heap,
                new Trace(loop, meters));
        tail = new FeedTail(settings.feedTailBytes());
        state = new GroupState(bornAfter);
        indexer = new Indexer(context, state);
        state.recordIn(history);
        state.shareWorkWith(helpers, context.settings().handOverBytes());
    }

    public StateMachine machine() {
        return new Machine();
    }

    /** Has it get samples of the traffic for the understudy while it follows a busy leader. */
    public void practiseWith(Understudy given) {
        understudy = given;
    }

    /** Gives a shadow's replica its scratch data. */
    public void startFrom(GroupState scratch) {
        invariant(replica == null, "a running replica is given scratch data");
        replaceState(scratch);
    }

    /** Starts serving, in the same pass of the loop as the replica was given the {@link #machine}. */
    public void start(Replica started) {
        replica = started;
        context.heap().noteReplica(context.group(), state.heapUse());
        context.courier().open(Mailbox.Kind.GROUP, context.group(), ToGroup::read, (server, message) -> {
            if (message instanceof ToGroup.AskVersion ask) {
                context.sendToReplica(
                        server,
                        new ToGroup.Version(ask.request(), context.roster().risingVersion()));
            } else if (message instanceof ToGroup.Traffic piece) {
                understudy.take(context.group(), server, piece);
            } else if (endedLeader != null) {
                if (!(message instanceof ToGroup.AskFinalState) || isEndOfHistorySynced.getAsBoolean()) {
                    endedLeader.handle(server, message);
                }
            } else if (leader != null && !isHeldBack) {
                leader.handle(server, message);
            } else if (FollowerFeeds.takes(message) && mayFeedAsFollower()) {
                following = following != null
                        ? following
                        : new FollowerFeeds(context, state, tail, this::mayFeedAsFollower);
                following.handle(server, message);
            }
        });
        var gauge = new AgeGauge(context.settings());
        aging = context.loop()
                .every(
                        context.settings().agingPeriodMicros(),
                        () -> context.sendToGroup(
                                context.group(),
                                gauge.sample(context.nowMicros(), state.settled(), state.ages(), canIdsBeResolved())));
        tidying = context.loop().every(context.paths().silence().microsOf(TIDY_PERIOD_TICKS), this::tidy);
    }

    /** Says whether it must serve nobody, though it may lead. */
    public void holdBack(boolean isHeldBack) {
        this.isHeldBack = isHeldBack;
    }

    /** Takes the directory's shares, by a version that is no older than this replica's start. */
    public void learn(Shares latest) {
        shares = latest;
    }

    /** Builds and drops indexes as the directory says. It must be called at every tick. */
    public void keepIndexesOf(Directory directory) {
        indexer.keep(directory);
        if (leader != null) {
            leader.enforce(directory.indexes());
        }
    }

    /** Takes a leader's next steps in the moves of shares, and returns the shares whose moves have ended with them in this group. */
    public List<ShareEntry> pursueMoves() {
        return leader == null || shares == null ? List.of() : leader.pursueMoves(shares);
    }

    /** Takes a leader's next steps in a merge, and returns the groups whose final states it has logged. */
    public List<Integer> pursueMerge(Directory directory) {
        return leader == null || isHeldBack ? List.of() : leader.pursueMerge(directory);
    }

    /** See {@link ReplicaHistory#awaitsOthers}. */
    public boolean awaitsHistory(Layout layout) {
        return history.awaitsOthers(layout);
    }

    /** Returns how many commits this server has applied since it started. */
    public long commits() {
        return commits;
    }

    /** Returns some of the transactions that a leader has been sent since the last call. */
    public List<ShareUse> takeSample() {
        return leader == null ? List.of() : leader.takeSample();
    }

    /** See {@link GroupState#bytesByShare}. */
    public Map<Integer, Long> bytesByShare() {
        return state.bytesByShare();
    }

    public GroupReport report() {
        long now = context.clock().now();
        List<GroupReport.InDoubt> inDoubt = state.undecided().all().stream()
                .filter(prepared -> now - prepared.proposal() > NOTICEABLE_DOUBT_MICROS)
                .limit(REPORT_LIMIT)
                .map(prepared -> new GroupReport.InDoubt(
                        prepared.id().id(), prepared.groups(), now - prepared.proposal(), prepared.isParked()))
                .toList();

        List<GroupReport.HotObject> hottest = leader == null ? List.of() : leader.hottest(REPORT_LIMIT);
        return new GroupReport(
                state.last(),
                state.closed().lowest(),
                state.readOnly(),
                state.uniqueIndexes().orderedAt(),
                !state.undecided().all().isEmpty(),
                state.shareCount(),
                state.objectCount(),
                commits,
                denials,
                inDoubt,
                hottest,
                leader == null ? List.of() : leader.slowHolders(REPORT_LIMIT),
                leader == null ? List.of() : leader.lostShares(),
                indexer.duplicated());
    }

    public void close() {
        stopFollowing();
        stopLeading();
        if (aging != null) {
            aging.cancel();
        }
        if (tidying != null) {
            tidying.cancel();
        }
        countsOutdated = countsBegun;
        state.catchUp();
        history.close();
        indexer.stop();
        context.heap().forgetReplica(context.group());
        context.courier().close(Mailbox.Kind.GROUP, context.group());
    }

    /** That takes a gateway, a time round, and that all groups commit. The directory's leader does not announce itself, but a replica is fit to lead only while it has one. */
    private boolean canIdsBeResolved() {
        Paths paths = context.paths();
        StoreSet stores = context.roster().storeSet();
        return IntStream.rangeClosed(1, context.roster().highestGroup())
                        .allMatch(group -> paths.leaders().group(group).isCommitting())
                && context.roster().servers().stream()
                        .anyMatch(server -> paths.liveness().isFitToLead(server, 0))
                && (!stores.needsRounds()
                        || stores.hasMajority(store -> paths.liveness().isUp(store) || paths.hasWayRoundTo(store)))
                && paths.liveness().isAnyGatewayServing();
    }

    /** A replica that rejoins may be on an old disk, and one that has stopped may hold commits that its group lacks. */
    private boolean mayFeedAsFollower() {
        return !isHeldBack && Objects.requireNonNull(replica).status().role() == ReplicaStatus.Role.FOLLOWER;
    }

    private void tidy() {
        keepWarm();
        if (following != null && !following.dropLapsedAndIsInUse()) {
            stopFollowing();
        }
        // The tail holds deleted keys and their last values, so it goes by the retention of deletes.
        tail.dropAddedBefore(context.nowMicros() - context.settings().deleteRetentionMicros());
    }

    /** It looks at every share, so it is not done for every batch. Even an idle group has a batch each second. */
    private void countData() {
        if (context.nowMicros() >= countDataAtMicros) {
            countDataAtMicros = context.nowMicros() + context.paths().silence().tickMicros();
            long number = ++countsBegun;
            state.countHeapUse(context.loop(), use -> onCounted(number, use));
        }
    }

    private void onCounted(long number, Heap.Use use) {
        if (number > countsOutdated) {
            countsOutdated = number;
            context.heap().noteReplica(context.group(), indexer.addTo(use));
            droppedBytes += Math.max(0, objectBytes - use.objectBytes());
            objectBytes = use.objectBytes();
            tail.limitTo((int)
                    Math.min(context.settings().feedTailBytes(), context.heap().roomForEachFeed()));
        }
    }

    private void replaceState(GroupState restored) {
        objectBytes = 0;
        countsOutdated = countsBegun;
        state.catchUp();
        state = restored;
        indexer.stop();
        indexer = new Indexer(context, state);
        stopFollowing();
        state.recordIn(history);
        state.shareWorkWith(helpers, context.settings().handOverBytes());
        noteRetiredGroups();
        tail.clear();
        countData();
        context.clock().onLogged(state.last());
    }

    /** It is called once in ten ticks. */
    private void keepWarm() {
        boolean isBusy = commits - commitsAtLastLook >= context.sizeOf(Size.SHADOWED_COMMITS);
        commitsAtLastLook = commits;
        int term = Objects.requireNonNull(replica).status().term();
        boolean isNewTerm = term != termAtLastLook;
        termAtLastLook = term;
        if (isNewTerm || (isBusy && leader != null)) {
            understudy.standAside();
        } else if (isBusy
                && mayFeedAsFollower()
                && context.roster().clusterVersion() >= ToGroup.AskTraffic.FIRST_VERSION) {
            int bytes = understudy.bookSample();
            if (bytes > 0) {
                context.sendToGroup(context.group(), new ToGroup.AskTraffic(bytes));
            }
        }
    }

    private void stopFollowing() {
        if (following != null) {
            following.stop();
            following = null;
        }
    }

    private void noteRetiredGroups() {
        state.retiredGroups().forEach((group, end) -> history.takeOver(group, end.index(), end.last()));
    }

    private void stopLeading() {
        if (endedLeader != null) {
            endedLeader.stop();
            endedLeader = null;
        }
        if (leader != null) {
            leader.stop();
            leader = null;
        }
    }

    private void countDenials(List<@Nullable Vote> votes) {
        for (Vote vote : votes) {
            if (vote instanceof Vote.No) {
                denials++;
            }
        }
    }

    private final class Machine implements StateMachine {
        private static final long LOG_STEP_BYTES = 64 << 10;

        private long notedLogBytes;
        private long roomForLongerLog;
        private long countRoomAtMicros = Long.MIN_VALUE;

        @Override
        public void apply(long index, byte[] command) {
            if (state.isFinal()) {
                return;
            }
            invariant(leader == null || following == null, "a replica feeds both as a leader and as a follower");
            Applier.Result result = Applier.apply(state, index, command);
            context.clock().onLogged(state.last());
            tail.add(result.step(), context.nowMicros());
            indexer.onApplied(result.step());
            if (following != null && mayFeedAsFollower()) {
                following.onApplied();
            }
            commits += result.commitCount();
            noteRetiredGroups();
            countData();
            // Only the leader knows of the noes that need no record.
            countDenials(leader != null ? leader.onApplied(result) : result.votes());
            if (state.isFinal()) {
                state.catchUp();
                isEndOfHistorySynced = history.sync();
            }
            if (state.isFinal() && leader != null) {
                onLead(ledTerm);
            }
        }

        @Override
        public boolean mayApply() {
            if (history.isShortOfRoom()) {
                state.catchUp();
            }
            return history.mayBeginBatch();
        }

        @Override
        public long roomForLog() {
            return context.heap().roomForEachLog();
        }

        @Override
        public long roomForLongerLog() {
            // The replica asks after every step, and the answer looks at all replicas.
            if (context.nowMicros() >= countRoomAtMicros) {
                countRoomAtMicros =
                        context.nowMicros() + context.paths().silence().tickMicros();
                roomForLongerLog = context.heap().roomForLongerLog(context.group());
            }
            return roomForLongerLog;
        }

        @Override
        public void onLogLength(long bytes) {
            if (Math.abs(bytes - notedLogBytes) >= LOG_STEP_BYTES) {
                notedLogBytes = bytes;
                context.heap().noteLog(context.group(), bytes);
            }
        }

        @Override
        public long droppedBytes() {
            return droppedBytes;
        }

        @Override
        public boolean mayCheckpoint() {
            return state.isNearlyCaughtUp();
        }

        @Override
        public Checkpoint checkpoint() {
            return history.guard(new GroupCheckpoint(state, context.settings().chunkBytes()));
        }

        @Override
        public BooleanSupplier releaseLog() {
            state.catchUp();
            return history.sync();
        }

        @Override
        public Restore restore() {
            var restored = new ParallelLoad(
                    new GroupState(bornAfter), helpers, context.heap().roomForUnwrittenCommits() / 8);
            return new Restore() {
                @Override
                public void accept(byte[] chunk) {
                    restored.add(chunk);
                }

                @Override
                public void install(long index) {
                    invariant(leader == null, "a leader is given a checkpoint");
                    replaceState(restored.finish());
                }
            };
        }

        @Override
        public void onLead(int term) {
            stopLeading();
            stopFollowing();
            ledTerm = term;
            understudy.standAside();
            if (state.isFinal()) {
                endedLeader = new EndedLeader(context, state, Objects.requireNonNull(replica), term);
                return;
            }
            leader = new Leader(context, state, tail, Objects.requireNonNull(replica), term);
            leader.start();
            // Its first attempts must not reach a share whose move the log has lost.
            pursueMoves();
        }

        @Override
        public void onFollow() {
            stopLeading();
        }
    }
}
