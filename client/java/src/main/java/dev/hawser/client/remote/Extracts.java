package dev.hawser.client.remote;

import dev.hawser.HawserException;
import dev.hawser.NoSuchShareException;
import dev.hawser.ShareDeletedException;
import dev.hawser.client.raw.Assumptions;
import dev.hawser.client.raw.PartialCopy;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Appointment;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that has been fetched as of one time. A run that cannot wait for an answer is unwound, and starts again with the same extracts
 * once that has come. For one thread at a time.
 */
public final class Extracts {
    /** What a fetch has come to. */
    public enum Result {
        ADDED,
        AWAITED,
        /** The objects have been written since the time, so the leader no longer has them as they were. */
        STALE
    }

    record Request(ShareIdentity share, Selection selection, CompletableFuture<ToProcess.Fetched> answer) {
        /** Returns the answer, which must have come, or throws why there is none. */
        ToProcess.Fetched get() {
            try {
                return answer.join();
            } catch (CompletionException failed) {
                if (failed.getCause() instanceof NoSuchShareException) {
                    share.markDeleted();
                    throw new ShareDeletedException(share.name());
                }
                throw failed.getCause() instanceof HawserException cause
                        ? (HawserException) cause.fillInStackTrace()
                        : failed;
            }
        }
    }

    private record Need(ShareIdentity share, Selection selection) {}

    /** A gateway sets memory aside for each request. */
    private static final int MOST_EARLY_REQUESTS = 256;

    private static final int MOST_BATCHES = 32;

    /** One answer has room for so many objects of 1 KB. */
    private static final int KEYS_IN_A_BATCH = 128;

    private static final int KEY_BYTES_IN_A_BATCH = 16 << 10;

    private final Fetcher fetcher;
    private final boolean latest;
    private final long patienceMicros;
    private final Assumptions assumptions = new Assumptions();
    private final Map<ShareIdentity, PartialCopy> copies = new HashMap<>();
    private final Map<ShareIdentity, ShareHandle> handles = new HashMap<>();
    private final List<Request> requests = new ArrayList<>();

    /** By share, a request that has failed or is stale. Each later read that needs more of that share meets it. */
    private final Map<ShareIdentity, Request> setbacks = new HashMap<>();

    /** The single objects that the call's last run has read, and that have not been asked for again. */
    private final Set<Need> likely = new LinkedHashSet<>();

    /** Requests for those. The run waits for none of them until it needs it. */
    private final Map<Need, Request> early = new HashMap<>();

    private volatile boolean isAwaitedInPlace;
    private int takenCount;
    private long time;
    private boolean isWhollyRenewed;

    /** The time for which everything was last asked again, or 0 once that has succeeded. */
    private long renewedFor;

    /**
     * Starts with nothing.
     *
     * @param latest whether the answers must hold every confirmed commit. The first of them then raise the time as far as they all hold
     * @param patienceMicros for how long a request waits, if that is longer than the connection's deadline
     */
    public Extracts(Fetcher fetcher, long time, boolean latest, long patienceMicros) {
        this.patienceMicros = patienceMicros;
        this.fetcher = fetcher;
        this.time = time;
        this.latest = latest;
    }

    /** Takes those of a run that has lost. Its objects are asked for together, or the snapshot would be old before this run got any further. */
    public void expectReadsOf(Extracts former) {
        former.requests.stream()
                .filter(request -> request.selection.limit() == 1)
                .forEach(request -> likely.add(new Need(request.share, request.selection)));
    }

    long time() {
        return time;
    }

    public PartialCopy copyOf(ShareIdentity share) {
        return copies.computeIfAbsent(share, PartialCopy::new);
    }

    /** Returns the names of the shares that its runs have used or wait for. */
    public Stream<String> shares() {
        return Stream.concat(copies.keySet().stream(), untaken().stream().map(Request::share))
                .map(ShareIdentity::name);
    }

    public Assumptions assumptions() {
        return assumptions;
    }

    /** Tells whether all that the last run has assumed is so. It must be called on the loop. */
    public CompletableFuture<Boolean> checkAssumptions(BooleanSupplier isWanted) {
        return new AssumptionCheck(assumptions, this::request, isWanted).start();
    }

    /** Returns null if the share has to be asked about first. */
    public @Nullable ShareHandle handleOf(ShareIdentity share) {
        ShareHandle handle = handles.get(share);
        return handle != null ? handle : fetcher.handleOf(share);
    }

    /** Does what {@link PartialCopy.Source#fetch} is asked for, as far as it can. */
    public Result fetch(ShareIdentity share, Selection selection) {
        if (takenCount < requests.size()) {
            // The body has swallowed the signal that unwinds it.
            return Result.AWAITED;
        }
        if (!setbacks.containsKey(share)) {
            List<Selection> gaps = gapAt(share, selection) == null ? batchesOf(selection) : allGapsIn(share, selection);
            gaps.forEach(gap -> send(share, gap));
            isAwaitedInPlace = true;
            boolean isAnswered = fetcher.awaitBriefly(answered());
            isAwaitedInPlace = false;
            if (!isAnswered) {
                return Result.AWAITED;
            }
            takeAnswers();
        }
        return staleIn(share).isEmpty() ? Result.ADDED : Result.STALE;
    }

    /** Tells whether a body's thread waits for a fetch. Any thread may ask. */
    public boolean isAwaitedInPlace() {
        return isAwaitedInPlace;
    }

    /** Splits a selection of many keys into those that are asked for together. The run comes back for any that are left. */
    private static List<Selection> batchesOf(Selection selection) {
        List<Key> keys = selection.keys();
        List<Selection> batches = new ArrayList<>();
        for (int from = 0, to = 0; from < keys.size() && batches.size() < MOST_BATCHES; from = to) {
            for (int bytes = 0; to < keys.size() && to - from < KEYS_IN_A_BATCH && bytes < KEY_BYTES_IN_A_BATCH; to++) {
                bytes += keys.get(to).length();
            }
            batches.add(Selection.ofKeys(keys.subList(from, to)));
        }
        return keys.isEmpty() ? List.of(selection) : batches;
    }

    /** Returns the keys or the range of the share that were found stale, if any. It throws why the share cannot be read, if it cannot. */
    public List<? extends Span> staleIn(ShareIdentity share) {
        Request setback = setbacks.get(share);
        if (setback == null) {
            return List.of();
        }
        KeyRange range = setback.get().extract().range();
        return setback.selection.keys().isEmpty()
                ? List.of(range.to().equals(range.from().successor()) ? range.from() : range)
                : setback.selection.keys().stream().filter(range::contains).toList();
    }

    /** Returns what completes once all requests have been answered, or have failed. */
    public CompletableFuture<Void> answered() {
        return CompletableFuture.allOf(untaken().stream().map(Request::answer).toArray(CompletableFuture<?>[]::new));
    }

    /** Adds the answers to the copies, and tells whether none is stale. All must have come. */
    public boolean takeAnswers() {
        List<Request> answered = new ArrayList<>();
        for (Request request : untaken()) {
            if (request.answer.isCompletedExceptionally()) {
                fetcher.forget(request.share);
                setbacks.put(request.share, request);
            } else {
                answered.add(request);
            }
        }
        if (latest && handles.isEmpty()) {
            time = answered.stream()
                    .mapToLong(request -> request.get().extract().through())
                    .min()
                    .orElse(time);
        }
        boolean isRenewal = takenCount == 0;
        takenCount = requests.size();
        boolean allHold = true;
        for (Request request : answered) {
            ToProcess.Fetched fetched = request.get();
            handles.put(request.share, fetcher.note(request.share, fetched));
            if (fetched.extract().holdsAt(time)) {
                copyOf(request.share).add(request.selection, fetched.extract());
            } else if (!request.selection.equals(Fetcher.NOTHING)) {
                setbacks.put(request.share, request);
                allHold = false;
            }
        }
        if (isRenewal && allHold) {
            // What is stale from now on starts the tries anew. Keeping its answer would cost each further busy key a
            // round trip.
            renewedFor = 0;
            isWhollyRenewed = false;
        }
        return allHold;
    }

    /**
     * Asks for everything again, all at once. A leader answers requests that come together from one state, however busy their keys are,
     * unless the answers are too large for that. So every second try keeps the newest answers, in the hope that the others have not changed.
     * Several shares may have several leaders, so further tries then make an {@link Appointment}.
     */
    Extracts renewed() {
        List<Request> answered = requests.stream()
                .filter(request -> !request.answer.isCompletedExceptionally())
                .toList();
        long newest = answered.stream()
                .map(request -> request.get().extract())
                .mapToLong(extract -> isWhollyRenewed ? extract.since() : extract.through())
                .max()
                .orElse(time);
        boolean appoints = !isWhollyRenewed && renewedFor != 0 && handles.size() > 1;
        var next = new Extracts(
                fetcher, newest + (appoints ? Appointment.noticeFor(newest - renewedFor) : 0), true, patienceMicros);
        next.renewedFor = isWhollyRenewed ? renewedFor : next.time;
        next.isWhollyRenewed = !isWhollyRenewed;
        for (Request request : answered) {
            if (isWhollyRenewed && request.get().extract().holdsAt(newest)) {
                next.requests.add(request);
            } else {
                next.send(request.share, request.selection);
            }
        }
        return next;
    }

    /**
     * A page that has grown ends earlier when it is renewed, which leaves a gap before the next. Only the gaps are asked for, and all at once,
     * as whole pages or later answers would be stale again.
     */
    private List<Selection> allGapsIn(ShareIdentity share, Selection needed) {
        Stream<Selection> unfinished = requests.stream()
                .filter(page -> page.share.equals(share) && isWhole(page.selection))
                .map(page -> copyOf(share).missingOf(page.selection))
                .filter(Objects::nonNull)
                .map(Selection::of);
        return Stream.concat(Stream.of(needed), unfinished)
                .map(rest -> gapAt(share, rest))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Returns the selection up to the next page that goes on with it, or null if there is none. */
    private @Nullable Selection gapAt(ShareIdentity share, Selection selection) {
        if (!isWhole(selection)) {
            return null;
        }
        KeyRange gap = selection.range();
        for (Request page : requests) {
            KeyRange rest = page.selection.range();
            if (page.share.equals(share)
                    && isWhole(page.selection)
                    && gap.from().compareTo(rest.from()) < 0
                    && gap.contains(rest.from())
                    && gap.to().compareTo(rest.to()) <= 0) {
                gap = new KeyRange(gap.from(), rest.from());
            }
        }
        return gap.equals(selection.range()) ? null : Selection.of(gap);
    }

    private static boolean isWhole(Selection selection) {
        return selection.limit() == Integer.MAX_VALUE
                && !selection.backwards()
                && selection.keys().isEmpty();
    }

    private void send(ShareIdentity share, Selection selection) {
        var need = new Need(share, selection);
        Request sent = early.remove(need);
        boolean isAsExpected = likely.remove(need) || sent != null;
        requests.add(sent != null ? sent : request(share, selection));
        for (var next = likely.iterator(); isAsExpected && next.hasNext() && early.size() < MOST_EARLY_REQUESTS; ) {
            early.computeIfAbsent(next.next(), other -> request(other.share, other.selection));
            next.remove();
        }
    }

    private Request request(ShareIdentity share, Selection selection) {
        return new Request(share, selection, fetcher.fetch(share, time, latest, selection, patienceMicros));
    }

    private List<Request> untaken() {
        return requests.subList(takenCount, requests.size());
    }
}
