package dev.hawser.server.store.history;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPage;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.memory.LargeAnswers;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Coverage;
import dev.hawser.server.peers.Coverage.Hole;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.peers.ToServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store's history of all its groups. The files belong to one loop that may block, and another carries the messages. A replica waits only
 * while its {@link Backlog} is long. What a full disk cannot take is dropped, unless it is the {@link LastCopy}, and fetched from another store later.
 *
 * <p>The files need no sync for a commit, because a restart replays the log since the last checkpoint, which makes the same blocks again.
 * So a checkpoint waits for them, however long that takes, and a store that cannot write them stops, unless its disk is full and they can be spared.
 * They outlive the replica, whose successor may not have fetched them yet.
 */
public final class HistoryService {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryService.class);

    private static final int WRITES_PER_TICK = 10;
    private static final int REPORT_TICKS = 10;
    private static final int SCRUBBED_BYTES_PER_TICK = 32 << 10;
    private static final int TROUBLE_TICKS = 300;

    /** A shortage of disk comes and goes with each checkpoint, so it is logged once an hour. The status always has it. */
    private static final int WARNING_TICKS = 36_000;

    /** A store must have had the time to hear that it may give up its oldest history, before it has writes refused. */
    private static final int OVER_ROOM_TICKS = 10;

    private static final long LITTLE_ROOM_BYTES = 1 << 30;

    private static final int MAX_REQUESTS = 2 * ConsumerEntry.MAX_COUNT;

    private record Waiting(int server, ToHistory.Read read, long untilMicros) {
        LargeAnswers.Question question() {
            return new LargeAnswers.Question(ToHistory.ofLane(server, read.lane()), read.request());
        }
    }

    private interface Work {
        void run() throws IOException;
    }

    private final HistorySettings settings;
    private final Disk disk;
    private final Loop loop;
    private final Loop messages;
    private final Courier courier;
    private final Silence silence;
    private final Catalog catalog;
    private final Paths paths;
    private final ClusterClock clock;
    private final Backlog backlog;
    private final Packer packer;
    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private final AtomicInteger requests = new AtomicInteger();

    /** The groups whose replicas have a new state, until a tick has seen a batch of that. Only then is it known what they lack. */
    private final Map<Integer, AtomicBoolean> unexamined = new ConcurrentSkipListMap<>();

    private final Map<Integer, GroupHistory> groups = new TreeMap<>();

    private final Map<Integer, GroupHistory> loadedGroups;
    private final List<Waiting> waiting = new ArrayList<>();
    private final ReadersLine readers;
    private final LargeAnswers largePages;
    private final Retention retention;
    private final Backfill backfill;
    private final HoldingsPoll poll;
    private final LastCopy lastCopy;
    private final SpareNotes notes;
    private final KnownLoss knownLoss;
    private ConsumerLags lags = new ConsumerLags(0, group -> List.of(), Map.of(), 0);
    private long ticks;
    private long ticksOverRoom;
    private long ticksFarOverRoom;
    private long scrubAtTick;
    private long scrubbed;
    private long troubleUntilTick;
    private long nextWarningTick;
    private @Nullable String trouble;
    private boolean hasNewAnswers;
    private boolean closed;

    /** If so, the log has likely failed too, and the restart that mends it will replay what is missing. Nobody is told that it is lost. */
    private volatile boolean hasFailedSinceSync;

    private final AtomicReference<String> whyDropped = new AtomicReference<>("");
    private volatile @Nullable Consumers consumers;
    private volatile long awaitedUntilMicros = Long.MIN_VALUE;
    private final CompletableFuture<IOException> diskFailure = new CompletableFuture<>();

    /** Whether new blocks may be dropped if the disk has no room for them. */
    private volatile boolean isAllSpare;

    /** What the replicas may record until the next tick. A burst or a replay could fill the disk before room is made or writes are refused. */
    private final AtomicLong allowedBytes = new AtomicLong();

    private volatile HistoryReport report = HistoryReport.NONE;

    /** Reads the disk, which blocks. */
    public HistoryService(
            HistorySettings settings,
            long roomInHeap,
            Disk disk,
            Loop loop,
            Loop messages,
            Paths paths,
            ClusterClock clock,
            Catalog catalog)
            throws IOException {
        this.settings = settings;
        this.disk = disk;
        this.loop = loop;
        this.messages = messages;
        this.catalog = catalog;
        this.paths = paths;
        this.clock = clock;
        silence = paths.silence();
        courier = new Courier(paths, messages, clock);
        backlog = new Backlog(Math.min(roomInHeap, settings.backlogBytes()), disk, new Writer());
        packer = new Packer(
                Math.min(roomInHeap, settings.segmentBytes()) / 16,
                paths.sizes(),
                () -> catalog.clusterVersion() >= Packer.FIRST_VERSION);
        readers = new ReadersLine(loop, silence);
        largePages = new LargeAnswers(loop, paths::isCarrying, paths.silence(), paths.sizes(), () -> roomInHeap);
        retention = new Retention(groups.values(), disk, settings, clock, loop);
        poll = new HoldingsPoll(loop, paths, catalog, this::send);
        notes = new SpareNotes(disk);
        isAllSpare = notes.saysAllIsSpare();
        lastCopy = new LastCopy(poll, catalog, loop, isAllSpare);
        knownLoss = new KnownLoss(poll, loop);
        backfill = new Backfill(
                groups.values(),
                retention,
                loop,
                group -> HistorySources.of(group, catalog.layout(), paths).stream()
                        .filter(store -> store != paths.self())
                        .toList(),
                this::send);
        for (String name : disk.list()) {
            Matcher parts = Segment.NAME.matcher(name);
            if (parts.matches()) {
                attempt(() -> {
                    if (!historyOf(Integer.parseInt(parts.group(1))).load(name)) {
                        disk.delete(name);
                    }
                });
            } else if (name.startsWith(Spill.NAME_PREFIX)) {
                attempt(() -> disk.delete(name));
            }
        }
        loadedGroups = new TreeMap<>(groups);
        retention.measure();
        allowedBytes.set(retention.bytesUntilFarOverRoom());
    }

    /** After a failed write or sync, only the log has what was dropped. So the server must stop, and replay that at its next start. */
    public void start(Consumer<IOException> onDiskFailure) {
        var unused = diskFailure.thenAccept(onDiskFailure);
        messages.execute(() -> courier.open(Mailbox.Kind.HISTORY, 0, ToHistory::read, this::receive));
        loop.execute(() -> loop.every(silence.tickMicros(), () -> attempt(this::tick)));
    }

    /** Completes once it touches the disk no more. What it has not written is still in the log. */
    public CompletableFuture<Void> close() {
        return CompletableFuture.runAsync(() -> closed = true, loop);
    }

    /** Any thread may ask. */
    public HistoryReport report() {
        return report;
    }

    /** Tells whether nothing is left to fetch from the stores that are up. Any thread may ask. */
    public boolean hasAllThatOthersHave() {
        return unexamined.isEmpty() && !report.fetching();
    }

    /** Returns what tells whether stores that hold no replica of a group are still needed for its history, after a merge or a recovery. */
    public Predicate<Layout> needForFormerHolders() {
        Map<Integer, Handover> byGroup = new TreeMap<>();
        IntFunction<Handover> handoverOf =
                group -> byGroup.computeIfAbsent(group, keeper -> new Handover(keeper, poll, loop, paths));
        return layout -> {
            boolean mayBeRecovering = !catalog.lineage().leaps().isEmpty();
            boolean areNeeded = handoverOf.apply(Merges.SURVIVOR).holdsUpMerge(layout);
            // Each must be asked at each tick, or it begins its wait again.
            for (int group : layout.dataGroups()) {
                areNeeded |= mayBeRecovering && handoverOf.apply(group).holdsUpRecovery(layout);
            }
            return areNeeded;
        };
    }

    /** Returns the history of a replica that is starting. It is used on that replica's loop. */
    public ReplicaHistory ofReplica(int group) {
        loop.execute(() -> historyOf(group).keepers++);
        Set<Integer> kept = new TreeSet<>(List.of(group));
        Backlog.Intake intake = backlog.open(group);
        var handover = new Handover(group, poll, loop, paths);
        return new ReplicaHistory() {
            @Override
            public Recorder attach(Consumers ofState) {
                if (group == 1) {
                    consumers = ofState;
                }
                if (settings.maxBytes() == 0) {
                    return new Recorder();
                }
                var hasRecorded = new AtomicBoolean();
                unexamined.put(group, hasRecorded);
                return new Recorder(group, new Recorder.Sink() {
                    @Override
                    public boolean has(long after, long through) {
                        GroupHistory loaded = loadedGroups.get(group);
                        return loaded != null && hasRecorded.get() && loaded.surrounds(after, through);
                    }

                    @Override
                    public void add(Block block) {
                        if (!notes.wasGivenUp(group, block.summary())) {
                            allowedBytes.addAndGet(-block.records().length());
                            intake.add(block);
                        }
                    }

                    @Override
                    public void endBatch() {
                        intake.endBatch();
                        hasRecorded.set(true);
                    }
                });
            }

            @Override
            public boolean mayBeginBatch() {
                return (isAllSpare || allowedBytes.get() >= 0) && intake.mayBeginBatch();
            }

            @Override
            public boolean isShortOfRoom() {
                return !isAllSpare && allowedBytes.get() < LITTLE_ROOM_BYTES;
            }

            @Override
            public BooleanSupplier sync() {
                var synced = new AtomicBoolean();
                loop.execute(() -> {
                    syncNow(group);
                    if (hasFailedSinceSync) {
                        // The log is likely about to fail too, and must still be there for the replay after that.
                        loop.schedule(silence.patienceMicros(), () -> synced.set(true));
                    } else {
                        synced.set(!closed);
                    }
                });
                return () -> synced.get() && !diskFailure.isDone();
            }

            @Override
            public void takeOver(int retiredGroup, long index, long last) {
                if (kept.add(retiredGroup)) {
                    loop.execute(() -> {
                        historyOf(retiredGroup).keepers++;
                        historyOf(retiredGroup).endAt(Recorder.lastSequenceOf(index), last);
                    });
                }
            }

            @Override
            public boolean awaitsOthers(Layout layout) {
                return handover.holdsUpMove(layout);
            }

            @Override
            public void close() {
                intake.close();
                unexamined.remove(group);
                if (group == 1) {
                    consumers = null;
                }
                loop.execute(() -> {
                    syncNow(group);
                    kept.forEach(each -> historyOf(each).keepers--);
                });
            }
        };
    }

    private final class Writer implements Backlog.Writer {
        @Override
        public void onQueued(boolean isUrgent) {
            if (isUrgent) {
                loop.execute(backlog::drain);
            }
            if (!writeScheduled.getAndSet(true)) {
                loop.schedule(silence.tickMicros() / WRITES_PER_TICK, () -> {
                    writeScheduled.set(false);
                    backlog.drain();
                    answerWaiting();
                });
            }
        }

        @Override
        public void write(int group, List<Block> blocks) {
            Summary last = blocks.get(blocks.size() - 1).summary();
            if (!dropsBlocks()) {
                attempt(() -> historyOf(group).add(blocks));
            } else if (blocks.stream().anyMatch(block -> block.summary().hasCommits())) {
                notes.noteGivenUp(group, last);
            }
            historyOf(group).noteApplied(last);
        }

        @Override
        public boolean mayDrop(int group, Block block) {
            whyDropped.set(HistoryReport.DISK_NEARLY_FULL);
            boolean isSpare = isAllSpare;
            if (isSpare) {
                notes.noteGivenUp(group, block.summary());
            }
            return isSpare;
        }

        @Override
        public void onFailed(IOException failure) {
            noteUnsaved(failure);
        }
    }

    private void syncNow(int group) {
        backlog.drain();
        attempt(() -> {
            historyOf(group).sync();
            hasFailedSinceSync = false;
        });
    }

    private void receive(int server, ToHistory message) {
        Runnable work = () -> {
            // Writing comes first, however many readers there are.
            backlog.drain();
            attempt(() -> handle(server, message));
        };
        if (message instanceof ToHistory.Read || message instanceof ToHistory.FindTime) {
            readers.join(server, message, work);
        } else if (requests.get() < MAX_REQUESTS) {
            requests.incrementAndGet();
            loop.execute(() -> {
                requests.decrementAndGet();
                work.run();
            });
        }
    }

    private void handle(int server, ToHistory message) throws IOException {
        if (message instanceof ToHistory.Read read && read.pattern().isEmpty()) {
            send(ToHistory.ofLane(server, read.lane()), lacking(read.request(), historyOf(read.group())));
        } else if (message instanceof ToHistory.Read read) {
            var reader = new Waiting(server, read, loop.nowMicros() + silence.repeatMicros());
            if (!largePages.absorbsRepeat(reader.question())) {
                answer(reader);
            }
        } else if (message instanceof ToHistory.FindTime find) {
            GroupHistory history = historyOf(find.group());
            boolean mayBeMended = mayBeFetched(history) || mayBeReplayed(history);
            send(
                    ToHistory.ofLane(server, find.lane()),
                    new TimeSearch(history, find, catalog).answer(mayBeMended, lacking(find.request(), history)));
        } else if (message instanceof ToHistory.AskBlocks ask) {
            Slice blocks = historyOf(ask.group()).blocksIn(new Hole(ask.after(), ask.through()), ask.maxBytes());
            send(ToHistory.ofStore(server), new ToHistory.Blocks(ask.request(), blocks));
        } else if (message instanceof ToHistory.Blocks blocks) {
            backfill.take(blocks);
        } else if (message instanceof ToHistory.AskHoldings ask) {
            if (ask.isAwaited()) {
                awaitedUntilMicros = loop.nowMicros() + silence.patienceMicros();
            }
            send(ToHistory.ofStore(server), holdings(ask.request()));
        } else if (message instanceof ToHistory.Holdings holdings) {
            poll.take(server, holdings);
            hasNewAnswers = true;
        }
    }

    private ToHistory lacking(long request, GroupHistory history) {
        return new ToHistory.Covering(request, coverageOf(history));
    }

    private Coverage coverageOf(GroupHistory history) {
        boolean isUnsure = hasFailedSinceSync || diskFailure.isDone() || unexamined.containsKey(history.group);
        return new Coverage(
                history.group,
                history.spans(),
                history.keepers > 0 ? history.holesAfter(retention.wantedAfter()) : List.of(),
                dropsBlocks() ? Long.MAX_VALUE : isUnsure ? 0 : history.replayedThrough());
    }

    private ToHistory.Holdings holdings(long request) {
        Consumers known = consumers;
        Leaders.Leader leader = paths.leaders().leaderOf(1);
        return new ToHistory.Holdings(
                request,
                groups.values().stream().map(this::coverageOf).toList(),
                retention.isLimitedByDisk(),
                retention.marks(),
                known != null && leader != null && leader.server() == paths.self(),
                known == null ? 0 : lags.unreadAfter(known.all()));
    }

    private boolean dropsBlocks() {
        return settings.maxBytes() == 0 || (retention.isDiskFull() && isAllSpare);
    }

    private void answerWaiting() {
        List<Waiting> due = List.copyOf(waiting);
        waiting.clear();
        due.forEach(reader -> attempt(() -> answer(reader)));
    }

    private void answer(Waiting reader) throws IOException {
        ToHistory.Read read = reader.read;
        LargeAnswers.Question question = reader.question();
        Mailbox lane = question.lane();
        GroupHistory history = historyOf(read.group());
        GroupHistory.Run run = history.runs().stream()
                .filter(some -> !HistoryPosition.after(some.startTime()).isAfter(read.after()))
                .reduce((earlier, later) -> later)
                // Without a pattern the question is where a new consumer can start, which is after the last hole.
                .filter(some -> !read.pattern().isEmpty() || some.startTime() == history.wholeAfter())
                .orElse(null);
        Runnable retry = () -> attempt(() -> answer(reader));
        HistoryPage page = HistoryPage.empty(read.after());
        List<HistoryPosition> trail = List.of();
        if (run != null) {
            var pages = new PageReader(run, read.after());
            // To read a page only to put it off would, for a crowd, take all the time that there is.
            if (pages.beginsInLargeExtent() && !largePages.admits(question, retry)) {
                return;
            }
            boolean precedesHole = run.startTime() < history.wholeAfter();
            page = pages.read(read.pattern(), read.maxBytes(), share -> nameOf(share, history), precedesHole);
            trail = pages.trail();
        }

        if (page.records().length() >= largePages.leastBytes() && !largePages.admits(question, retry)) {
            return;
        }
        // Reading is mostly a wait for the disk, so its time is not counted.
        largePages.onSent(question, page.records().length(), loop.nowMicros());
        boolean hasNews = page.through().isAfter(read.after());
        boolean isMissing = run == null || (!hasNews && run.startTime() < history.wholeAfter());
        if (isMissing && mayBeFetched(history)) {
            // A page needs one store that has all of it, and each may have only a part so far.
            send(lane, new ToHistory.Page(read.request(), 0, history.endTime(), page, trail));
        } else if ((isMissing && !mayBeReplayed(history)) || (!hasNews && isFormerHolder(history))) {
            send(lane, lacking(read.request(), history));
        } else if (hasNews || loop.nowMicros() >= reader.untilMicros || waiting.size() >= MAX_REQUESTS) {
            send(
                    lane,
                    new ToHistory.Page(
                            read.request(), run == null ? 0 : run.expectedGroups(), history.endTime(), page, trail));
        } else {
            waiting.add(reader);
        }
    }

    private boolean isFormerHolder(GroupHistory history) {
        Layout layout = catalog.layout();
        return history.keepers == 0
                && layout != null
                && !HistorySources.holdersOf(history.group, layout).contains(paths.self());
    }

    /** A store that has just started may not have heard yet which others are up. */
    private boolean mayBeFetched(GroupHistory history) {
        boolean knowsSources = catalog.layout() != null && ticks * silence.tickMicros() >= silence.unreachableMicros();
        return knowsSources ? backfill.mayFill(history) : !history.holesAfter(0).isEmpty();
    }

    private boolean mayBeReplayed(GroupHistory history) {
        return !dropsBlocks() && (hasFailedSinceSync || diskFailure.isDone() || history.awaitsReplay());
    }

    private @Nullable String nameOf(int share, GroupHistory history) {
        ShareEntry entry = catalog.share(share);
        return entry != null ? entry.qualifiedName() : history.nameOf(share);
    }

    private void tick() {
        if (!Objects.equals(whyDropped.get(), "")) {
            trouble = whyDropped.getAndSet("");
            troubleUntilTick = ticks + TROUBLE_TICKS;
        }
        // A TreeMap would count the entries first, and throw if a replica closed before it had copied them.
        Map<Integer, AtomicBoolean> examined = new HashMap<>(unexamined);
        examined.values().removeIf(hasRecorded -> !hasRecorded.get());
        backlog.drain();
        keepWithinRoom();
        attempt(this::scrub);
        attempt(this::dateMerges);
        // A replica that is still fetching its checkpoint needs the network more.
        if ((unexamined.isEmpty() || loop.nowMicros() < awaitedUntilMicros) && !retention.isOverRoom()) {
            backfill.tick();
        }
        answerWaiting();
        boolean fetching = backfill.isBusy() || examined.size() < unexamined.size();
        if (++ticks % REPORT_TICKS == 0
                || hasNewAnswers
                || fetching != report.fetching()
                || refusesWrites() != report.refusesWrites()) {
            hasNewAnswers = false;
            String shortage = retention.isLimitedByDisk()
                    ? HistoryReport.DISK_NEARLY_FULL
                    : ticks < troubleUntilTick ? trouble : null;
            if (shortage != null && report.shortage() == null && ticks >= nextWarningTick) {
                nextWarningTick = ticks + WARNING_TICKS;
                LOG.warn("This server keeps less history than it is set to, as {}", shortage);
            }
            report = nextReport(fetching, shortage);
        }
        examined.forEach(unexamined::remove);
    }

    private void keepWithinRoom() {
        retention.measure();
        lastCopy.tick(retention.hasSmallDisk(), retention.isLimitedByDisk());
        isAllSpare = lastCopy.isAllSpare();
        attempt(() -> retention.trim(lastCopy, notes));
        if (catalog.layout() != null) {
            attempt(() -> notes.save(isAllSpare));
        }
        if (retention.isOverRoom() && !refusesWrites()) {
            poll.askAtOnce();
        }
        poll.tick(retention.hasSmallDisk() || !allConsumers().isEmpty());
        boolean hasLastCopy = retention.isOverRoom() && groups.values().stream().anyMatch(lastCopy::isIn);
        boolean lacksRoom = retention.isFarOverRoom() || hasLastCopy;
        ticksOverRoom = lacksRoom && lastCopy.knowsConsumers() ? ticksOverRoom + 1 : 0;
        ticksFarOverRoom = retention.isFarOverRoom() ? ticksFarOverRoom + 1 : 0;
        // Room may be made only by what the replicas have yet to apply, such as a consumer's removal.
        boolean isWorthWaiting =
                ticksFarOverRoom * silence.tickMicros() < silence.patienceMicros() && !(hasLastCopy && refusesWrites());
        allowedBytes.set(isWorthWaiting ? retention.bytesUntilFarOverRoom() : Long.MAX_VALUE);
        if (refusesWrites()) {
            catalog.servers().forEach(server -> send(Mailbox.ofServer(server), new ToServer.HistoryFull()));
        }
    }

    private boolean refusesWrites() {
        return ticksOverRoom >= OVER_ROOM_TICKS;
    }

    private List<ConsumerEntry> allConsumers() {
        Consumers known = consumers;
        return known == null ? List.of() : known.all();
    }

    private HistoryReport nextReport(boolean fetching, @Nullable String shortage) {
        Layout layout = catalog.layout();
        Lineage lineage = catalog.lineage();
        List<ConsumerEntry> all = allConsumers();
        if (layout != null && !all.isEmpty()) {
            Map<Integer, ToHistory.Holdings> answers = poll.currentSince(Long.MIN_VALUE);
            answers.put(paths.self(), holdings(0));
            IntFunction<List<Integer>> holdersOf = group -> HistorySources.holdersOf(group, layout);
            long lostBefore = knownLoss.update(layout, lineage);
            lags = new ConsumerLags(layout.highestGroup(), holdersOf, answers, lostBefore);
        }
        long now = clock.now();
        long wholeAfter = groups.values().stream()
                .filter(group -> group.keepers > 0)
                .mapToLong(GroupHistory::wholeAfter)
                .max()
                .orElse(now);
        return new HistoryReport(
                retention.bytes(),
                lineage.microsBetween(Math.max(wholeAfter, catalog.pastStart()), now),
                fetching,
                shortage,
                refusesWrites(),
                all.stream()
                        .map(consumer -> new HistoryReport.ConsumerLag(
                                consumer.name(),
                                consumer.pattern(),
                                lineage.microsBetween(consumer.position().time(), now),
                                lags.retentionUsed(consumer.position())))
                        .toList());
    }

    /** Once a retired group's files have expired, only the survivor's can show that a time of day lies after its end. */
    private void dateMerges() throws IOException {
        GroupHistory survivor = groups.get(Merges.SURVIVOR);
        for (GroupHistory other : groups.values()) {
            if (survivor != null && !dropsBlocks()) {
                survivor.date(other.endTime());
            }
        }
    }

    /** Reads all files in turn, slowly, so that damage is found while another store still has a sound copy. */
    private void scrub() throws IOException {
        if (ticks >= scrubAtTick) {
            List<Segment> all = groups.values().stream()
                    .flatMap(history -> history.segments().stream())
                    .toList();
            if (!all.isEmpty()) {
                Segment next = all.get((int) (scrubbed++ % all.size()));
                scrubAtTick = ticks + REPORT_TICKS + next.bytes() / SCRUBBED_BYTES_PER_TICK;
                next.verify();
            }
        }
    }

    private void attempt(Work work) {
        try {
            if (!closed) {
                work.run();
            }
        } catch (GroupHistory.UnsavedException failure) {
            noteUnsaved(failure);
        } catch (Segment.DamagedException damaged) {
            LOG.warn("The file {}. What it lacks will be fetched from the other stores", damaged.getMessage());
            groups.values().forEach(history -> attempt(() -> history.salvage(damaged.segment)));
        } catch (IOException failure) {
            noteFailure(failure);
        }
    }

    private void noteUnsaved(IOException failure) {
        if (disk.freeBytes() >= Retention.LEAST_FREE_BYTES || !isAllSpare) {
            diskFailure.complete(failure);
        }
        noteFailure(failure);
    }

    private void noteFailure(IOException failure) {
        hasFailedSinceSync = true;
        whyDropped.set("its disk has failed (" + failure.getMessage() + ")");
    }

    private GroupHistory historyOf(int group) {
        return groups.computeIfAbsent(group, unused -> new GroupHistory(group, disk, settings, packer));
    }

    private void send(Mailbox to, Message message) {
        messages.execute(() -> courier.send(to, message));
    }
}
