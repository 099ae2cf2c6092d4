package dev.hawser.client.view;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.Share;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Moment;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.view.LiveShare.Standing;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ResumePoint;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns frames into views.
 *
 * <p>A frame's sections are <i>staged</i> in private editors as they come, and a broken link throws those away, apart from the {@link Downloads}. Its end
 * makes them the <i>received</i> state, from which a new session resumes. That state is then <i>published</i>, unless a
 * commit has arrived only in part ({@link Doubts}) or a share is adrift.
 *
 * <p>A share whose group is lost is <i>set aside</i> ({@link Outages}). To the frames that is a close, and its return is an open, so
 * neither can tear a view. Views leave it out as <i>unavailable</i> until it is back, and no doubt stands between it and the others.
 */
public final class Views {
    /** Beside its bookmarks, a session's first message may have 16 KB. This leaves room for all but the token and the shares. */
    static final int HELLO_BYTES = 16_000;

    private final Loop loop;
    private final Connection connection;
    private final Inbox inbox;
    private final Executor helper;
    private final Listener listener;
    private final Map<Integer, LiveShare> byId = new LinkedHashMap<>();

    /** The same shares, for the look-up of every section. */
    private final IntMap<LiveShare> forSections = new IntMap<>();

    private final Map<String, LiveShare> byName = new HashMap<>();
    private final Doubts doubts = new Doubts();
    private final Downloads downloads;
    final Narrowings narrowings;
    final FormReports formReports;
    private List<Integer> resumed = List.of();

    private final List<LiveShare> staging = new ArrayList<>();
    private final List<Trail.Stretch> stagedEntries = new ArrayList<>();
    private boolean stagedCatchUp;
    private long stagedThrough;

    private long receivedTime;
    private Moment freshAt;
    private final Set<LiveShare> adrift = new LinkedHashSet<>();
    private final Set<LiveShare> unavailable = new LinkedHashSet<>();
    private final List<LiveShare> unpublished = new ArrayList<>();
    private Trail trail = new Trail();
    private boolean trailHasDoubts;
    private boolean layoutStale;
    private boolean heldBack;

    /** Whether transactions on shares that are not open need the view to move on, though no open share is in reach. */
    boolean servesUnopenedShares;

    private BooleanSupplier hasAllOfAnOpen = () -> false;

    /** Written under this object's lock, since any thread may take a share out of it. */
    private volatile View latest;

    /** The view before the first that had an unavailable share, until all are back. It is guarded like the latest. */
    private @Nullable View lastWhole;

    private final AtomicInteger closings = new AtomicInteger();

    public Views(Loop loop, Connection connection, Inbox inbox, Executor helper, Listener listener) {
        this.helper = helper;
        this.loop = loop;
        this.connection = connection;
        this.inbox = inbox;
        this.listener = listener;
        downloads = new Downloads(loop);
        narrowings = new Narrowings(connection);
        formReports = new FormReports(connection);
        freshAt = Moment.now(loop);
        latest = View.empty(loop);
    }

    /** Returns the newest published view. Any thread may call it. */
    public View latest() {
        return latest;
    }

    /** Returns the newest published view in which no share was unavailable. Any thread may call it. */
    public synchronized View lastWhole() {
        return lastWhole == null || latest.isWhole() ? latest : lastWhole.withoutClosedShares();
    }

    /** Returns a number that changes whenever a share has been closed. Any thread may call it. */
    public int closings() {
        return closings.get();
    }

    /** Tells whether frames have been received that the latest view does not show. */
    public boolean isHeldBack() {
        return heldBack;
    }

    /** Tells whether the session has every share that the view holds. */
    public boolean areAllInSession() {
        return adrift.isEmpty() && !wouldLoseAll();
    }

    /** Resumes as many shares as fit in the message, and sets the rest adrift. Those that are aside are named too, for pulses to report on. */
    public ToGateway.Hello hello(long cluster, String token) {
        var measured = new ByteWriter().writeString(token);
        resumed = new ArrayList<>();
        for (LiveShare share : byId.values()) {
            boolean fits = measured.size() < HELLO_BYTES && resumed.size() < ToGateway.MAX_NAMED_SHARES;
            if ((share.standing == Standing.CURRENT || share.unavailable) && fits) {
                measured.writeVarint(share.handle.id());
                resumed.add(share.handle.id());
            } else if (share.unavailable) {
                share.setAside(receivedTime);
            } else {
                share.setAdrift(receivedTime);
                adrift.add(share);
            }
        }
        return new ToGateway.Hello(ToGateway.VERSION, cluster, token, receivedTime, resumed)
                .resuming(downloads.points(HELLO_BYTES - measured.size()));
    }

    ToGateway.Hello offeringDownloads(ToGateway.Hello successors) {
        return successors.resuming(downloads.offer(HELLO_BYTES - successors.encode().length));
    }

    void onSuccessor(List<Integer> shares) {
        downloads.returnToOffer();
        resumed = shares;
    }

    public boolean holdsNothing() {
        return byId.isEmpty();
    }

    public void onWelcome() {
        narrowings.sendAll();
        for (int id : resumed) {
            if (!byId.containsKey(id)) {
                connection.send(new ToGateway.Close(id));
            }
        }
        sendAside(sharesAside());
    }

    void onSessionLost() {
        formReports.onSessionLost();
        for (LiveShare share : staging) {
            share.dropStaged();
            if (share.standing == Standing.JOINING) {
                forget(share);
            } else if (share.standing == Standing.REJOINING && share.unavailable) {
                share.setAside(receivedTime);
            }
        }
        clearFrame();
    }

    void onSection(Section sent) {
        LiveShare share = forSections.get(sent.share());
        if (share == null || share.standing == Standing.ADRIFT || share.standing == Standing.ASIDE) {
            return;
        }
        Section section = sent.within(share.ranges);
        if (section.kind() == Section.Kind.RESUMED_COPY && downloads.forgetUnlessOf(section.share(), share.ranges)) {
            connection.reconnect("it resumes a download of other ranges than are wanted now");
            return;
        } else if (section.kind() == Section.Kind.RESUMED_COPY) {
            share.metForms = downloads.of(section.share()).metForms();
        } else if (section.kind() == Section.Kind.FRESH_COPY) {
            share.metForms = Set.of();
        }
        formReports.onSection(share, sent);
        if (!share.meetFormsIn(sent)
                && section.kind() == Section.Kind.ENTRIES
                && section.data().length() == 0) {
            return;
        }
        if (!share.isStaging()) {
            staging.add(share);
        }
        if (section.kind() == Section.Kind.RESUMED_COPY) {
            share.stageFrom(downloads.of(section.share()).pages());
        }
        stagedThrough = Math.max(stagedThrough, share.stage(section, receivedTime));
        if (section.kind() == Section.Kind.ENTRIES) {
            stagedEntries.add(new Trail.Stretch(share.name, section.data()));
        } else {
            stagedCatchUp = true;
        }
    }

    public void onForms(ToProcess.Forms report) {
        LiveShare share = byId.get(report.share());
        if (share != null) {
            formReports.onReport(share, report);
        }
    }

    public void onFormUse(ToProcess.FormUse answer) {
        LiveShare share = byId.get(answer.share());
        if (share != null) {
            formReports.onAnswer(share, answer);
        }
    }

    /** Hears that the frame under way is the main session's, and does not end behind the received view. */
    void stageReportedForms() {
        formReports.apply(share -> {
            if (!share.isStaging()) {
                staging.add(share);
            }
        });
    }

    /** Keeps what is staged of a share, and returns its name, or null if the frames are no longer followed for it. */
    @Nullable
    String keepDownload(ResumePoint point) {
        LiveShare share = byId.get(point.share());
        if (share == null || !share.isStaging()) {
            return null;
        }
        downloads.keep(point, share.ranges, share.metForms, share.staged());
        return share.name;
    }

    public void onTick() {
        downloads.forgetOld();
    }

    void onFrameEnd(ToProcess.FrameEnd end) {
        try {
            receiveFrame(end);
        } catch (MalformedException malformed) {
            // That would only break the link, and the next session would resume behind a frame that was kept in part.
            throw new IllegalStateException("The frame to " + end.view() + " could not be kept whole.", malformed);
        }
    }

    private void receiveFrame(ToProcess.FrameEnd end) {
        invariant(end.view() >= receivedTime, "the view goes back from %d to %d", receivedTime, end.view());
        invariant(end.view() >= stagedThrough, "a frame to %d holds an entry at %d", end.view(), stagedThrough);
        Moment probed = connection.probes().sentAt(end.probe());
        if (probed != null && probed.isAfter(freshAt)) {
            freshAt = probed;
        }
        receivedTime = end.view();
        boolean doubtsChanged = false;
        for (LiveShare share : staging) {
            if (share.standing != Standing.CURRENT) {
                layoutStale = true;
                adrift.remove(share);
            }
            trailHasDoubts |= share.hasStagedDoubts();
            doubtsChanged |= share.keepStaged();
            unpublished.add(share);
            if (stagedCatchUp) {
                downloads.forget(share.handle.id());
                if (!share.askedBack) {
                    narrowings.set(share.name, share.ranges);
                }
            }
        }
        if ((doubtsChanged && doubts.recount(byId.values())) || stagedCatchUp) {
            trail.breakOff();
        }
        doubts.onFrame(stagedEntries, stagedCatchUp);
        stagedEntries.forEach(trail::add);
        clearFrame();
        showThoseThatAreBack();
        formReports.onFrame(end.probe());
        heldBack = formReports.areAwaited()
                || doubts.wouldTear(sharesExcept(share -> share.unavailable))
                || !adrift.isEmpty()
                || wouldLoseAll();
        if (heldBack) {
            holdBack();
        } else {
            publish();
        }
    }

    /** The last shares go aside for the sake of an open. Until that can return, the view has nothing to gain by leaving them out. */
    private boolean wouldLoseAll() {
        return !unavailable.isEmpty()
                && !servesUnopenedShares
                && !latest.shares().isEmpty()
                && byId.values().stream().noneMatch(share -> share.handedOut && !share.unavailable)
                && !hasAllOfAnOpen.getAsBoolean();
    }

    /** Takes the means to tell whether all the shares of some open that waits have been received. */
    void askAboutOpens(BooleanSupplier question) {
        hasAllOfAnOpen = question;
    }

    boolean hasReceived(String name) {
        LiveShare share = byName.get(name);
        return share != null && share.standing == Standing.CURRENT && !share.unavailable;
    }

    /**
     * A share may return with a commit that another still has in doubt, or the other way round. It then stays out a little longer,
     * rather than hold back the view of all.
     */
    private void showThoseThatAreBack() {
        if (!unavailable.isEmpty()
                && unavailable.stream().anyMatch(share -> share.standing == Standing.CURRENT)
                && !doubts.wouldTear(sharesExcept(share -> share.standing == Standing.ASIDE))) {
            unavailable.forEach(share -> share.unavailable = share.standing != Standing.CURRENT);
            unavailable.removeIf(share -> !share.unavailable);
            layoutStale = true;
            trail.breakOff();
        }
    }

    /** Returns the open shares by id, less those unavailable ones that pass the test. */
    private Map<Integer, LiveShare> sharesExcept(Predicate<LiveShare> leftOut) {
        if (unavailable.isEmpty()) {
            return byId;
        }
        Map<Integer, LiveShare> rest = new LinkedHashMap<>(byId);
        unavailable.stream().filter(leftOut).forEach(share -> rest.remove(share.handle.id()));
        return rest;
    }

    /** Has the frames go on without some current shares. The view keeps them until the next frame has come. */
    void setAside(List<LiveShare> lost) {
        lost.forEach(share -> share.setAside(receivedTime));
        unavailable.addAll(lost);
        lost.forEach(adrift::remove);
        staging.removeAll(lost);
        layoutStale = true;
        if (doubts.recount(byId.values())) {
            trail.breakOff();
        }
        sendAside(lost);
    }

    private void sendAside(List<LiveShare> shares) {
        if (!shares.isEmpty()) {
            connection.send(new ToGateway.SetAside(
                    shares.stream().map(share -> share.handle.id()).toList()));
        }
    }

    List<LiveShare> sharesAside() {
        return unavailable.stream()
                .filter(share -> share.standing == Standing.ASIDE)
                .toList();
    }

    Collection<LiveShare> shares() {
        return byId.values();
    }

    public long receivedTime() {
        return receivedTime;
    }

    /** Returns the ids of the shares that frames carry, or none if any of them is not at the received view. */
    List<Integer> idsIfAllAreCurrent() {
        Map<Integer, LiveShare> carried = sharesExcept(share -> share.standing == Standing.ASIDE);
        return carried.values().stream().allMatch(share -> share.standing == Standing.CURRENT)
                ? List.copyOf(carried.keySet())
                : List.of();
    }

    public void onGroups(ToProcess.Groups placement) {
        ByteReader.require(placement.shares().size() == placement.groups().size(), "a share has no group");
        for (int i = 0; i < placement.shares().size(); i++) {
            LiveShare share = byId.get(placement.shares().get(i));
            if (share != null) {
                share.group = placement.groups().get(i);
            }
        }
    }

    public void onMoved(ToProcess.Moved moved) {
        LiveShare share = byId.get(moved.share());
        if (share != null) {
            share.group = moved.group();
            share.handle.markMovedTo(moved.group());
        }
    }

    /** Returns the ids of those of some shares that are open, and of the other open shares in their groups. */
    List<Integer> withTheirGroups(List<Integer> ids) {
        List<Integer> groups = ids.stream()
                .map(byId::get)
                .filter(Objects::nonNull)
                .map(share -> share.group)
                .filter(group -> group != 0)
                .toList();
        return byId.values().stream()
                .filter(share -> share.standing != Standing.ASIDE)
                .filter(share -> ids.contains(share.handle.id()) || groups.contains(share.group))
                .map(share -> share.handle.id())
                .toList();
    }

    public boolean isInGroup(int id, int group) {
        var share = byId.get(id);
        return share != null && share.group == group;
    }

    @Nullable
    LiveShare named(String name) {
        return byName.get(name);
    }

    List<LiveShare> sharesAdrift() {
        return adrift.stream()
                .filter(share -> share.standing == Standing.ADRIFT)
                .toList();
    }

    /** Expects a copy of a share that is not open in the next frame. */
    void join(int id, String name, long generation, KeyRanges ranges) {
        var share = new LiveShare(new ShareHandle(id, new ShareIdentity(name, generation)), loop.nowMicros(), helper);
        share.ranges = ranges;
        byId.put(id, share);
        forSections.put(id, share);
        byName.put(name, share);
        expectCopyOf(share);
    }

    /** Expects a new copy of a share that was adrift in the next frame. */
    void rejoinAfresh(LiveShare share) {
        share.standing = Standing.REJOINING;
        expectCopyOf(share);
    }

    /** Expects a copy of other ranges in the next frame. If that is lost on the way, the share goes on with the copy that it has. */
    void replace(LiveShare share, KeyRanges ranges) {
        share.ranges = ranges;
        share.standing = share.standing == Standing.CURRENT ? Standing.CURRENT : Standing.REJOINING;
        expectCopyOf(share);
    }

    private void expectCopyOf(LiveShare share) {
        share.stageFrom(Pages.EMPTY);
        staging.add(share);
        stagedCatchUp = true;
    }

    /** Expects what has changed in a share that was aside in the next frame. */
    void rejoin(LiveShare share) {
        share.standing = Standing.REJOINING;
        share.stageCatchUp();
        staging.add(share);
        stagedCatchUp = true;
    }

    /**
     * Closes those of the shares that are open, whoever is using them, and tells the watchers.
     *
     * @param time a view that has reached it has had all their commits, or 0 if no such time is known
     */
    public void onDeleted(List<Integer> ids, long time) {
        List<LiveShare> deleted =
                ids.stream().distinct().map(byId::get).filter(Objects::nonNull).toList();
        View last = latest();
        boolean mayLackCommits =
                time == 0 || last.time() < time || !deleted.stream().allMatch(share -> last.holds(share.name));
        for (LiveShare share : deleted) {
            share.handle.identity().markDeleted();
            drop(share);
        }
        if (!deleted.isEmpty()) {
            listener.onSharesDeleted(mayLackCommits);
        }
    }

    /** Closes a share from the loop. */
    void drop(LiveShare share) {
        hide(share.handle);
        forget(share);
        staging.remove(share);
        stagedEntries.removeIf(stretch -> stretch.share().equals(share.name));
        doubts.onClosed(share.name);
        adrift.remove(share);
        unavailable.remove(share);
        layoutStale = true;
        if (!share.doubts().isEmpty() && doubts.recount(byId.values())) {
            trail.breakOff();
        }
        // A close must not cross the answer to an open. Whoever has asked for the share closes it afterwards.
        if (share.standing != Standing.ADRIFT && !share.askedBack) {
            sendClose(share);
        }
    }

    void sendClose(LiveShare share) {
        connection.send(new ToGateway.Close(share.handle.id()));
        narrowings.set(share.name, KeyRanges.ALL);
    }

    /**
     * Gives out a hold on each of the shares, or returns null if the view lacks one. The lock keeps the last user of a
     * share from closing it between the look and the count.
     */
    public synchronized @Nullable List<Share> handOut(List<String> names, KeyRanges ranges) {
        if (!names.stream().allMatch(latest::holds)) {
            return null;
        }
        List<Share> shares = new ArrayList<>();
        for (String name : names) {
            ShareHandle handle = latest.handle(name);
            handle.users.add(ranges);
            shares.add(new CountedShare(handle.identity(), () -> release(handle, ranges)));
        }
        return List.copyOf(shares);
    }

    /** Tells whether the view has the ranges of a share, and no copy that lacks them is about to follow. */
    boolean keeps(String name, KeyRanges ranges) {
        LiveShare share = byName.get(name);
        ShareCopy shown = latest.find(name);
        return share != null
                && shown != null
                && shown.ranges().covers(ranges)
                && share.ranges.covers(ranges)
                && !share.mayChangeRanges();
    }

    /** Tells whether the latest view has ranges that a copy which is about to follow lacks. */
    public boolean isDroppingRanges() {
        return byId.values().stream().anyMatch(share -> {
            ShareCopy shown = latest.find(share.name);
            return shown != null && !share.ranges.covers(shown.ranges());
        });
    }

    /** Adds the ranges of the share's holds to others. */
    synchronized KeyRanges withRangesInUse(LiveShare share, KeyRanges others) {
        return share.handle.users.stream().reduce(others, KeyRanges::union);
    }

    private void release(ShareHandle handle, KeyRanges ranges) {
        if (hideIfLastUser(handle, ranges)) {
            inbox.post(() -> {
                LiveShare share = byId.get(handle.id());
                if (share != null && share.handle.isClosed()) {
                    drop(share);
                    listener.onShareClosed();
                }
            });
        }
    }

    private synchronized boolean hideIfLastUser(ShareHandle handle, KeyRanges ranges) {
        handle.users.remove(ranges);
        return handle.users.isEmpty() && hide(handle);
    }

    private synchronized boolean hide(ShareHandle handle) {
        if (handle.isClosed()) {
            return false;
        }
        handle.markClosed();
        closings.incrementAndGet();
        latest = latest.without(handle.name());
        return true;
    }

    private void forget(LiveShare share) {
        byId.remove(share.handle.id());
        forSections.remove(share.handle.id());
        byName.remove(share.name);
        formReports.forget(share);
    }

    private void clearFrame() {
        staging.clear();
        stagedEntries.clear();
        stagedCatchUp = false;
        stagedThrough = 0;
    }

    /** Keeps what waits for publication from growing, however long the wait. */
    private void holdBack() {
        trail.limit();
        layoutStale |= !unpublished.isEmpty();
        unpublished.clear();
        listener.onHeldBack();
    }

    private void publish() {
        var stamp = new View.Stamp(
                receivedTime,
                freshAt,
                doubts.idsIn(sharesExcept(share -> share.unavailable).values()));
        View before;
        View view;
        synchronized (this) {
            before = latest;
            view = layoutStale ? latest.of(byId.values(), stamp) : latest.updated(unpublished, stamp);
            if (view.isWhole() || latest.isWhole()) {
                lastWhole = view.isWhole() ? null : latest;
            }
            latest = view;
        }
        if (!layoutStale && unpublished.isEmpty()) {
            listener.onView(view, null);
            return;
        }
        if (trailHasDoubts && !DoubtsOnTrail.areExplainedByCommits(before, trail, view)) {
            trail.breakOff();
        }
        Trail travelled = trail;
        trail = new Trail();
        trailHasDoubts = false;
        layoutStale = false;
        unpublished.clear();
        listener.onView(view, travelled);
    }

    /** Hears, on the loop, what happens to the view. */
    public interface Listener {
        /** Takes a new view, and the way to it from the last one, or null if only its time and age are new. */
        void onView(View view, @Nullable Trail trail);

        /** Hears that a frame has come which cannot be shown without a later one. */
        void onHeldBack();

        void onShareClosed();

        /** Hears that the latest view has lost shares, and is otherwise the same. */
        void onSharesDeleted(boolean mayLackCommits);
    }
}
