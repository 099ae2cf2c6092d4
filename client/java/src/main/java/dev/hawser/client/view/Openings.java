package dev.hawser.client.view;

import dev.hawser.HawserException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Share;
import dev.hawser.UnavailableException;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Moment;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.view.LiveShare.Standing;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls that wait for shares to join the view.
 *
 * <p>The gateway is asked for a name only while it neither has that share in the session nor is already being asked.
 * Otherwise an answer could cross a close, and the two ends would disagree on whether the share is open.
 */
public final class Openings {
    private static final Logger LOG = LoggerFactory.getLogger(Openings.class);

    /** An open's own frame may queue behind the one under way, and behind those that begin while the gateway fetches the share. */
    private static final int FRAMES_AHEAD = 3;

    /** A frame that takes less is not worth counting among those. */
    private static final long LONG_FRAME_MICROS = Micros.ofMillis(250);

    /** A gateway that is short of memory ends slow downloads until it is their turn. So much of their time does not count. */
    private static final long SENT_AWAY_MICROS = Micros.ofSeconds(60);

    /** A download may start again when the process moves as its gateway has asked. The time that is lost in so many moves does not count. */
    private static final int EXCUSED_MOVES = 3;

    private final Loop loop;
    private final Requests requests;
    private final Views views;
    private final Runnable beforeAsking;
    private final Connection connection;
    private final BooleanSupplier isWatched;
    private final Set<Opening> waiting = new LinkedHashSet<>();
    private final Map<String, Requests.Request> askedFor = new HashMap<>();
    private volatile long filler;
    private boolean downloading;
    private long downloadBeganMicros;

    public Openings(
            Loop loop,
            Requests requests,
            Views views,
            Runnable beforeAsking,
            Connection connection,
            BooleanSupplier isWatched) {
        this.isWatched = isWatched;
        this.loop = loop;
        this.requests = requests;
        this.views = views;
        this.beforeAsking = beforeAsking;
        this.connection = connection;
        views.askAboutOpens(() ->
                waiting.stream().anyMatch(opening -> opening.distinct.stream().allMatch(views::hasReceived)));
    }

    /** Sets the {@linkplain ToGateway.Open#filler filler} of later opens. Any thread may call this. */
    public void fillAs(long number) {
        filler = number;
    }

    /** Tells whether the gateway has been asked for shares, and has not answered. */
    public boolean isAsking() {
        return !askedFor.isEmpty();
    }

    public void open(
            List<String> names,
            KeyRanges ranges,
            boolean create,
            long timeoutMicros,
            CompletableFuture<List<Share>> result) {
        var opening = new Opening(names, ranges, create, timeoutMicros, result);
        waiting.add(opening);
        if (opening.awaitsFreshView) {
            // Only a probe that the clock puts after the call will do.
            loop.schedule(1, connection::probeEarly);
        }
        advance(opening);
    }

    /** Hears that some of a frame has come. */
    public void onDownloading() {
        if (!downloading && !waiting.isEmpty()) {
            downloading = true;
            downloadBeganMicros = loop.nowMicros();
        }
    }

    /** Hears that what has come of a share can outlast the session. */
    public void onProgress(ToProcess.Progress progress) {
        String name = views.keepDownload(progress.point());
        if (name != null) {
            waiting.forEach(opening -> opening.onProgress(name, progress.keysLeft()));
        }
    }

    /** Hears that the frame is whole, before it is kept. An open takes as long as its data needs on the link. */
    public void onDownloaded() {
        if (downloading) {
            waiting.forEach(Opening::allowForFrame);
            downloading = false;
        }
    }

    /** Hears that the session is about to be given up at its gateway's wish, which says nothing against the link. */
    public void onMovingAsAsked() {
        if (downloading) {
            waiting.forEach(Opening::allowForMove);
        }
    }

    /** Hears that the session is lost. If the link has broken, the time since its last progress counts. */
    public void onDownloadLost(boolean wasSentAway) {
        waiting.forEach(opening -> opening.onSessionLost(wasSentAway));
        downloading = false;
    }

    /** Takes a new view, of which only the time and age may be new. */
    public void onView(boolean changed) {
        if (!waiting.isEmpty() && waiting.stream().anyMatch(Opening::isViewFreshAtLast)) {
            // The notice of a deletion comes just behind its frame.
            loop.execute(() -> {
                waiting.forEach(opening -> opening.awaitsFreshView &= !opening.isViewFreshAtLast());
                advance();
            });
        }
        if (changed) {
            advance();
        }
    }

    /** Ends the calls whose shares are all in the view, and asks for what the others lack. */
    public void advance() {
        if (!waiting.isEmpty()) {
            List.copyOf(waiting).forEach(this::advance);
        }
    }

    /** Hears that shares may be within reach again. */
    void onPulse() {
        waiting.forEach(this::askForMoreRanges);
    }

    /** Asks for the shares that the new session's greeting had no room for, and those that were just joining. */
    public void onWelcome() {
        // Requests are repeated in the new session, so their answers are late enough for every call that waits.
        for (Opening opening : waiting) {
            opening.awaitsFreshView &= opening.distinct.stream().anyMatch(name -> views.named(name) != null);
        }
        List<LiveShare> adrift = views.sharesAdrift().stream()
                .filter(share -> !askedFor.containsKey(share.handle.name()))
                .toList();
        for (List<LiveShare> batch : inBatches(adrift)) {
            reopen(batch, share -> 0, views::rejoinAfresh, problem -> onLeftAdrift(batch, problem))
                    .retryOnlyWhile(() -> false);
        }
        advance();
    }

    /** One lost group fails the request for all. They go aside, so that the view moves, and pulses tell which can come back. */
    private void onLeftAdrift(List<LiveShare> adrift, Problem problem) {
        List<LiveShare> open = adrift.stream().filter(this::isOpen).toList();
        if (Requests.isPassing(problem)) {
            views.setAside(open);
        } else {
            LOG.error("{} shares could not be opened again, and are now closed. {}", open.size(), problem.text());
            open.forEach(views::drop);
        }
    }

    private void advance(Opening opening) {
        boolean isReady = !opening.awaitsFreshView
                && opening.distinct.stream().allMatch(name -> views.keeps(name, opening.ranges));
        List<Share> shares = isReady ? views.handOut(opening.names, opening.ranges) : null;
        if (shares != null) {
            opening.distinct.forEach(name -> Objects.requireNonNull(views.named(name)).handedOut = true);
            opening.end();
            if (!opening.result.complete(shares)) {
                // The caller has stopped waiting, and nobody else could close them.
                shares.forEach(Share::close);
            }
            return;
        }
        askForMoreRanges(opening);
        List<String> lacking = opening.distinct.stream()
                .filter(name -> views.named(name) == null && !askedFor.containsKey(name))
                .toList();
        if (!lacking.isEmpty()) {
            // A request that outlived its call would keep shortcuts from moving the view for as long as the group is
            // down.
            ask(
                            lacking,
                            opening.ranges,
                            opening.create,
                            problem -> fail(opening, toException(problem, lacking, opening.create)))
                    .retryOnlyWhile(() -> waiting.contains(opening) && !opening.result.isDone());
        }
    }

    /** Asks for a new copy of each share that lacks some of the call's ranges. */
    private void askForMoreRanges(Opening opening) {
        for (String name : opening.distinct) {
            LiveShare share = views.named(name);
            if (share != null
                    && !share.ranges.covers(opening.ranges)
                    && share.standing == Standing.CURRENT
                    && !share.mayChangeRanges()
                    && !connection.isUnavailable(share.handle.id())) {
                askToReplace(share, opening);
            }
        }
    }

    private void askToReplace(LiveShare share, Opening opening) {
        KeyRanges wanted = waiting.stream()
                .filter(other -> other.distinct.contains(share.name))
                .map(other -> other.ranges)
                .reduce(views.withRangesInUse(share, opening.ranges), KeyRanges::union);
        // The old copy must stay current until the new one is whole.
        views.narrowings.set(share.name, wanted.union(share.ranges));
        Consumer<Problem> onFailure = problem -> {
            if (share.standing == Standing.ADRIFT) {
                onLeftAdrift(List.of(share), problem);
            }
            views.narrowings.set(share.name, share.ranges);
            if (!Requests.isPassing(problem)) {
                fail(opening, Problems.toException(problem));
            }
        };
        // A watcher cannot be told that it will hear no more of a key, so its own copy would keep what has gone.
        Consumer<LiveShare> replace =
                back -> views.replace(back, isWatched.getAsBoolean() ? wanted.union(back.ranges) : wanted);
        reopen(List.of(share), emptied -> 0, replace, onFailure)
                .retryOnlyWhile(() -> waiting.contains(opening) && !connection.isUnavailable(share.handle.id()));
    }

    /**
     * Asks for shares that are aside. If a group is lost again meanwhile, the request is not repeated, and the next pulse tells which
     * shares are worth another.
     */
    void askBack(List<LiveShare> shares) {
        for (List<LiveShare> batch : inBatches(shares)) {
            reopen(batch, share -> share.asideAt, views::rejoin, problem -> {}).retryOnlyWhile(() -> false);
        }
    }

    /** A lost group fails a whole request, and an operator's session may hold more shares than one request can name. */
    private static List<List<LiveShare>> inBatches(List<LiveShare> shares) {
        Map<Integer, List<LiveShare>> byGroup = new TreeMap<>();
        shares.forEach(share -> byGroup.computeIfAbsent(share.group, unused -> new ArrayList<>())
                .add(share));
        List<List<LiveShare>> batches = new ArrayList<>();
        for (List<LiveShare> group : byGroup.values()) {
            for (int from = 0; from < group.size(); from += ToGateway.MAX_NAMED_SHARES) {
                batches.add(group.subList(from, Math.min(group.size(), from + ToGateway.MAX_NAMED_SHARES)));
            }
        }
        return batches;
    }

    /** Asks by id, so that no later share of the same name can take the place of one that has been deleted. */
    private Requests.Request reopen(
            List<LiveShare> shares,
            ToLongFunction<LiveShare> viewOfCopy,
            Consumer<LiveShare> onBack,
            Consumer<Problem> onFailure) {
        List<Integer> ids = shares.stream().map(share -> share.handle.id()).toList();
        List<Long> times = shares.stream().map(viewOfCopy::applyAsLong).toList();
        beforeAsking.run();
        Requests.Request request = requests.send(
                number -> new ToGateway.Reopen(number, ids, times),
                ToProcess.Opened.class,
                opened -> onAnswerAbout(shares, onBack),
                problem -> {
                    onFailure.accept(problem);
                    onAnswerAbout(shares, share -> {});
                });
        shares.forEach(share -> share.askedBack = true);
        shares.forEach(share -> askedFor.put(share.handle.name(), request));
        return request;
    }

    /** A share that has been closed meanwhile has lost its copy, so whoever wants it again must open it anew. */
    private void onAnswerAbout(List<LiveShare> shares, Consumer<LiveShare> ifStillOpen) {
        for (LiveShare share : shares) {
            share.askedBack = false;
            askedFor.remove(share.handle.name());
            if (isOpen(share)) {
                ifStillOpen.accept(share);
            } else {
                views.sendClose(share);
            }
        }
        advance();
    }

    private boolean isOpen(LiveShare share) {
        return views.named(share.handle.name()) != null;
    }

    private Requests.Request ask(List<String> names, KeyRanges ranges, boolean create, Consumer<Problem> onFailure) {
        names.forEach(name -> views.narrowings.set(name, ranges));
        beforeAsking.run();
        Requests.Request request = requests.send(
                number -> new ToGateway.Open(number, names, create, filler),
                ToProcess.Opened.class,
                opened -> onOpened(names, ranges, opened),
                problem -> {
                    names.forEach(askedFor::remove);
                    onFailure.accept(problem);
                    advance();
                });
        names.forEach(name -> askedFor.put(name, request));
        return request;
    }

    private void onOpened(List<String> names, KeyRanges ranges, ToProcess.Opened opened) {
        List<Integer> ids = opened.shares();
        names.forEach(askedFor::remove);
        ByteReader.require(
                ids.size() == names.size() && opened.generations().size() == names.size(),
                "other shares are opened than were asked for");
        for (int i = 0; i < ids.size(); i++) {
            views.join(ids.get(i), names.get(i), opened.generations().get(i), ranges);
        }
        dropUnwanted(names);
    }

    private void fail(Opening opening, HawserException failure) {
        opening.end();
        dropUnwanted(opening.distinct);
        opening.result.completeExceptionally(failure);
    }

    private void dropUnwanted(Collection<String> names) {
        for (String name : names) {
            LiveShare share = views.named(name);
            if (share != null
                    && !share.handedOut
                    && waiting.stream().noneMatch(opening -> opening.distinct.contains(name))) {
                views.drop(share);
            } else if (share == null && !askedFor.containsKey(name)) {
                views.narrowings.set(name, KeyRanges.ALL);
            }
        }
    }

    private static HawserException toException(Problem problem, List<String> names, boolean create) {
        if (problem.code() != Problem.Code.NO_SUCH_SHARE) {
            return Problems.toException(problem);
        }
        if (create) {
            // Somebody has deleted the share since this call created it, and one call creates it only once.
            return new UnavailableException(problem.text());
        }
        // The gateway's text names the one that is missing.
        return new NoSuchShareException(names.stream()
                .filter(problem.text()::contains)
                .max(Comparator.comparingInt(String::length))
                .orElse(String.join("' or '", names)));
    }

    /** One call of {@code open} or {@code create}. */
    private final class Opening {
        final List<String> names;
        final Set<String> distinct;
        final KeyRanges ranges;
        final boolean create;
        final CompletableFuture<List<Share>> result;
        final Moment began = Moment.now(loop);

        /** A copy that is here already, or the answer to an earlier request, may lack a commit that was confirmed before this call. */
        boolean awaitsFreshView;

        private final long beganMicros = loop.nowMicros();
        private final long timeoutMicros;
        private final Map<String, Long> fewestKeysLeft = new HashMap<>();
        private long dueMicros;
        private int framesAheadLeft = FRAMES_AHEAD;
        private int movesLeft = EXCUSED_MOVES;
        private long sentAwayLeftMicros = SENT_AWAY_MICROS;
        private boolean hasLostItsCopy;
        private Timer deadline;

        Opening(
                List<String> names,
                KeyRanges ranges,
                boolean create,
                long timeoutMicros,
                CompletableFuture<List<Share>> result) {
            this.names = names;
            this.ranges = ranges;
            this.distinct = new LinkedHashSet<>(names);
            this.create = create;
            awaitsFreshView =
                    distinct.stream().anyMatch(name -> views.named(name) != null || askedFor.containsKey(name));
            this.result = result;
            this.timeoutMicros = timeoutMicros;
            dueMicros = beganMicros + timeoutMicros;
            deadline = loop.schedule(timeoutMicros, this::expire);
        }

        boolean isViewFreshAtLast() {
            return awaitsFreshView && views.latest().isFreshAfter(began);
        }

        void end() {
            deadline.cancel();
            waiting.remove(this);
        }

        boolean isArriving() {
            return distinct.stream()
                    .map(views::named)
                    .anyMatch(share -> share != null
                            && (share.standing == Standing.JOINING || share.standing == Standing.REJOINING));
        }

        /** The deadline starts again whenever a share is nearer its end than ever. One that only starts over runs out of time. */
        void onProgress(String name, long keysLeft) {
            if (distinct.contains(name) && keysLeft < fewestKeysLeft.getOrDefault(name, Long.MAX_VALUE)) {
                fewestKeysLeft.put(name, keysLeft);
                dueMicros = Math.max(dueMicros, loop.nowMicros() + timeoutMicros);
            }
        }

        void allowForFrame() {
            long frameMicros = frameMicros();
            if (isArriving()) {
                dueMicros += frameMicros;
            } else if (frameMicros >= LONG_FRAME_MICROS && framesAheadLeft > 0) {
                framesAheadLeft--;
                dueMicros += frameMicros;
            }
        }

        void allowForMove() {
            if (movesLeft > 0) {
                movesLeft--;
                dueMicros += frameMicros();
            }
        }

        void onSessionLost(boolean wasSentAway) {
            hasLostItsCopy |= isArriving();
            if (wasSentAway && downloading) {
                long excusedMicros = Math.min(frameMicros(), sentAwayLeftMicros);
                sentAwayLeftMicros -= excusedMicros;
                dueMicros += excusedMicros;
            }
        }

        private long frameMicros() {
            return loop.nowMicros() - Math.max(beganMicros, downloadBeganMicros);
        }

        private void expire() {
            boolean isExcused = downloading && (framesAheadLeft > 0 || isArriving());
            long leftMicros = dueMicros + (isExcused ? frameMicros() : 0) - loop.nowMicros();
            if (leftMicros > 0) {
                deadline = loop.schedule(isExcused ? LONG_FRAME_MICROS : leftMicros, this::expire);
                return;
            }
            String obstacle = distinct.stream()
                    .map(askedFor::get)
                    .filter(Objects::nonNull)
                    .map(Requests.Request::obstacle)
                    .findFirst()
                    .orElse(
                            distinct.stream().anyMatch(views.latest()::isUnavailable)
                                    ? "Its group has no majority, or is cut off from this gateway."
                                    : "The copy has not arrived; check the cluster's status.");
            String what = names.size() == 1 ? "Share '" + names.get(0) + "'" : names.size() + " shares";
            String setback = hasLostItsCopy ? "The session was lost while the copy was arriving. " : "";
            fail(this, new UnavailableException(what + " could not be opened in time. " + setback + obstacle));
        }
    }
}
