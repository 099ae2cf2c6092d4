package dev.hawser.client.view;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.client.connection.Connection;
import dev.hawser.client.view.LiveShare.Standing;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Excerpt.Run;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one stream of frames for {@link Views} out of all that the process's sessions bring.
 *
 * <p>The main session sends frames, which take all shares to one time. A shortcut brings a hot share sooner, and an excerpt brings the
 * other shares further than a frame could. Those entries are kept <i>ahead</i> of the view, share by share. Once every open share has
 * been brought beyond the view, the view moves to the lowest of those times, as if a frame had come. That is safe because a share's
 * entries up to a closed time are a fact, and the same from any source. Whichever source is first advances the view, and the copies
 * that come later are trimmed off.
 */
public final class Intake {
    /** How long the view follows only the main session, after that has sent a catch-up which could not be used. */
    private static final int MAIN_ONLY_TICKS = 120;

    private final Views views;
    private final Connection connection;
    private final BooleanSupplier isOpening;
    private final Map<Integer, Deque<Run>> ahead = new TreeMap<>();
    private long aheadBytes;

    /** The main session's next frame starts here or later, and never beyond the received view. */
    private long mainView;

    private long toldView;
    private long mainOnlyUntilView;
    private boolean inMainFrame;

    /** The supplier tells whether the main session has been asked for shares, and has not answered. */
    public Intake(Views views, Connection connection, BooleanSupplier isOpening) {
        this.views = views;
        this.connection = connection;
        this.isOpening = isOpening;
    }

    /** Returns the view that the frames of all sessions have reached. */
    public long received() {
        return views.receivedTime();
    }

    /** Returns the ids of the open shares that are not aside, or none while some share is still joining. */
    public List<Integer> openShares() {
        return views.idsIfAllAreCurrent();
    }

    /** Returns what a gateway must have to take this process over: the open shares, with those that are aside. */
    public List<Integer> wantedShares() {
        List<Integer> aside =
                views.sharesAside().stream().map(share -> share.handle.id()).toList();
        return Stream.concat(openShares().stream(), aside.stream()).toList();
    }

    /** Returns the open shares that are in the groups of some shares. */
    public List<Integer> sharesInGroupsOf(List<Integer> shares) {
        return views.withTheirGroups(shares);
    }

    /** Tells whether entries from elsewhere could move the view now. A share must not join below the view, so an open holds it still. */
    public boolean takesEntriesAhead() {
        return received() >= mainOnlyUntilView
                && !isOpening.getAsBoolean()
                && !views.formReports.areAwaited()
                && !openShares().isEmpty();
    }

    /** Returns how much is kept ahead of the view. */
    public long aheadBytes() {
        return aheadBytes;
    }

    /** Returns what starts a second session on some of the open shares, or null if they are none or too many. */
    public ToGateway.@Nullable Hello secondHello(
            long cluster, String token, List<Integer> shares, ToGateway.Hello.Role role) {
        return shares.isEmpty() || !fitsAHello(token, shares)
                ? null
                : new ToGateway.Hello(ToGateway.VERSION, cluster, token, received(), shares, role);
    }

    /** Returns what starts the next main session while the present one goes on, or null unless that could be trimmed like a shortcut. */
    public ToGateway.@Nullable Hello successorsHello(long cluster, String token) {
        List<Integer> shares = sharesToHandOver();
        return shares == null || !fitsAHello(token, shares)
                ? null
                : views.offeringDownloads(new ToGateway.Hello(ToGateway.VERSION, cluster, token, received(), shares));
    }

    private static boolean fitsAHello(String token, List<Integer> shares) {
        var measured = new ByteWriter().writeString(token);
        shares.forEach(measured::writeVarint);
        return shares.isEmpty() || (shares.size() <= ToGateway.MAX_NAMED_SHARES && measured.size() < Views.HELLO_BYTES);
    }

    public boolean canHandOverTo(ToGateway.Hello successors) {
        List<Integer> shares = sharesToHandOver();
        return shares != null && new HashSet<>(successors.shares()).containsAll(shares);
    }

    /** Shares that are joining or asked for are left out. They are asked for again, as in any new session. */
    private @Nullable List<Integer> sharesToHandOver() {
        List<LiveShare> held = views.shares().stream()
                .filter(share -> share.standing != Standing.JOINING)
                .toList();
        List<LiveShare> carried =
                held.stream().filter(share -> share.standing != Standing.ASIDE).toList();
        boolean isSteady = received() >= mainOnlyUntilView
                && !carried.isEmpty()
                && carried.stream().allMatch(share -> share.standing == Standing.CURRENT);
        return held.isEmpty() || isSteady
                ? held.stream().map(share -> share.handle.id()).toList()
                : null;
    }

    /** The last session has brought the view further than this one's hello, just as a shortcut would have. */
    public void onSuccessor(ToGateway.Hello hello) {
        views.onSuccessor(hello.shares());
        mainView = hello.view();
        toldView = mainView;
        tellMainSession();
    }

    /** Tells the main session of the received view, if that has got ahead of it. */
    public void tellMainSession() {
        if (isAhead() && received() > toldView) {
            toldView = received();
            connection.send(new ToGateway.Have(toldView));
        }
    }

    /** The shortcuts end with the session, so the next one starts exactly at the received view. */
    public void onSessionLost() {
        mainView = received();
        inMainFrame = false;
        ahead.clear();
        aheadBytes = 0;
        views.onSessionLost();
    }

    /** The session was told the view before the open was sent, and nothing else has moved it since. So the session has caught up. */
    public void onOpened() {
        mainView = received();
        inMainFrame = true;
    }

    public void onMainSection(Section section) {
        inMainFrame = true;
        if (section.kind() != Section.Kind.ENTRIES && (isAhead() || received() < mainOnlyUntilView)) {
            // A slow link gets one catch-up after another, and each would else cost it a new session.
            mainOnlyUntilView =
                    received() + MAIN_ONLY_TICKS * connection.tuning().tickMicros();
        }
        if (!isAhead()) {
            views.onSection(section);
        } else if (section.kind() == Section.Kind.ENTRIES) {
            stage(section.share(), between(section.data(), received(), Long.MAX_VALUE));
        } else {
            // A catch-up has no times to trim by. It is rare, and a new session starts from the right view.
            connection.reconnect("its frames have fallen far behind a shortcut's");
        }
    }

    /** What a frame says of its probe holds for any later view too. */
    public void onMainFrameEnd(ToProcess.FrameEnd end) {
        invariant(end.view() >= mainView, "the view goes back from %d to %d", mainView, end.view());
        mainView = end.view();
        inMainFrame = false;
        if (!isAhead()) {
            views.stageReportedForms();
        }
        views.onFrameEnd(isAhead() ? new ToProcess.FrameEnd(received(), end.probe()) : end);
        advance();
    }

    /**
     * Takes runs of entries, and moves the view if it can. Each run must start no later than the received view, or than the end of a run
     * of its share that has been taken in this main session.
     */
    public void onRuns(List<Run> runs) {
        for (Run run : runs) {
            long known = knownThrough(run.share());
            if (run.through() > known) {
                Slice news = between(run.entries(), known, run.through());
                ahead.computeIfAbsent(run.share(), unused -> new ArrayDeque<>())
                        .add(new Run(run.share(), run.through(), news));
                aheadBytes += news.length();
            }
        }
        advance();
    }

    /** Tells whether some shares have all been brought up to a time. */
    public boolean has(List<Integer> shares, long time) {
        return shares.stream().allMatch(share -> knownThrough(share) >= time);
    }

    private long knownThrough(int share) {
        Deque<Run> runs = ahead.get(share);
        return runs == null ? received() : Math.max(received(), runs.getLast().through());
    }

    private void advance() {
        if (ahead.isEmpty() || inMainFrame) {
            return;
        }
        List<Integer> shares = takesEntriesAhead() ? openShares() : List.of();
        long view = shares.stream().mapToLong(this::knownThrough).min().orElse(0);
        if (view > received()) {
            for (int share : shares) {
                Objects.requireNonNull(ahead.get(share))
                        .forEach(run -> stage(share, between(run.entries(), received(), view)));
            }
            views.onFrameEnd(new ToProcess.FrameEnd(view, 0));
        }
        for (Deque<Run> runs : ahead.values()) {
            while (!runs.isEmpty() && runs.element().through() <= received()) {
                aheadBytes -= runs.remove().entries().length();
            }
        }
        ahead.values().removeIf(Deque::isEmpty);
    }

    private boolean isAhead() {
        return received() > mainView;
    }

    private void stage(int share, Slice entries) {
        if (entries.length() > 0) {
            views.onSection(new Section(share, Section.Kind.ENTRIES, entries));
        }
    }

    /** Returns those of some entries, which are in time order, that lie after one time and no later than another. */
    private static Slice between(Slice entries, long after, long through) {
        int start = entries.offset();
        int end = start;
        for (ByteReader in = entries.reader(); in.hasMore(); ) {
            long time = LogEntry.read(in).time();
            if (time > through) {
                break;
            }
            end = in.position();
            start = time <= after ? end : start;
        }
        return new Slice(entries.array(), start, end - start);
    }
}
