package dev.hawser.server.host.http;

import dev.hawser.TransactionId;
import dev.hawser.client.HawserClient;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets a turn for the next try of a commit whose reads were stale. A place in the queue would not do: on a hot key, any version is stale
 * before it has come back. So the turn must last while the caller reads again.
 */
final class NextTry {
    private static final long PATIENCE_MICROS = Micros.ofSeconds(3);

    private record Place(String share, Span span) {}

    private final Set<Place> read = new LinkedHashSet<>();
    private final Set<Place> written = new HashSet<>();
    private final long leaseMicros;

    /** Takes the header that says how many milliseconds the caller needs. Without that, it does nothing. */
    NextTry(@Nullable String millis) {
        TypedJson.require(
                millis == null || millis.matches("[0-9]{1,9}"), Head.TURN + " must be a number of milliseconds");
        leaseMicros = millis == null ? 0 : Micros.ofMillis(Long.parseLong(millis));
    }

    void noteRead(String share, Span span) {
        if (leaseMicros > 0) {
            read.add(new Place(share, span));
        }
    }

    void noteWrite(String share, Span span) {
        if (leaseMicros > 0) {
            written.add(new Place(share, span));
        }
    }

    /** Adds {@code nextId} to an abort once its turn has come, and raises {@code staleAt} to the last write of what was read. */
    CompletableFuture<Answer> addTo(
            Answer abort,
            TransactionId lost,
            HawserClient hawser,
            UnusedIds ids,
            Function<ToGateway.AskTurn, HeldTurn> turns) {
        if (read.isEmpty() || !abort.body().has("staleAt") || !abort.body().has("outcome")) {
            return CompletableFuture.completedFuture(abort);
        }
        TransactionId next = ids.mint(hawser);
        return sharesOf(hawser)
                .thenCompose(numbers -> {
                    HeldTurn turn = turns.apply(new ToGateway.AskTurn(
                            TransactionIds.toKernel(next),
                            1,
                            lost.birth(),
                            leaseMicros,
                            0,
                            PATIENCE_MICROS,
                            "",
                            claims(numbers)));
                    ids.noteTurn(next, turn);
                    return turn.granted;
                })
                .thenCompose(isGranted -> isGranted ? lastWrite(hawser) : CompletableFuture.completedFuture(0L))
                // A turn only saves tries, and the abort is true without one.
                .exceptionally(failure -> 0L)
                .completeOnTimeout(0L, PATIENCE_MICROS + Micros.ofSeconds(1), TimeUnit.MICROSECONDS)
                .thenApply(time -> {
                    if (time > 0) {
                        abort.body().put("nextId", next.toString()).put("staleAt", time);
                    }
                    return abort;
                });
    }

    private List<Claim> claims(Map<String, Integer> numbers) {
        List<Claim> claims = new ArrayList<>();
        for (Place place : read) {
            int share = numbers.getOrDefault(place.share, 0);
            claims.add(new Claim(share, place.span, Claim.Mode.READ));
            if (written.contains(place)) {
                claims.add(new Claim(share, place.span, Claim.Mode.WRITE));
            }
        }
        return claims;
    }

    private CompletableFuture<Map<String, Integer>> sharesOf(HawserClient hawser) {
        CompletableFuture<Map<String, Integer>> numbers = CompletableFuture.completedFuture(new HashMap<>());
        for (String share : read.stream().map(Place::share).collect(Collectors.toSet())) {
            numbers = numbers.thenCombine(fetch(hawser, share, Fetcher.NOTHING), (all, found) -> {
                all.put(share, found.share());
                return all;
            });
        }
        return numbers;
    }

    /** The cluster's own time would not do, as a quiet watch tells that only once a second. It holds one extract at a time. */
    private CompletableFuture<Long> lastWrite(HawserClient hawser) {
        CompletableFuture<Long> last = CompletableFuture.completedFuture(1L);
        for (var places :
                read.stream().collect(Collectors.groupingBy(Place::share)).values()) {
            for (Selection selection : selectionsOf(places)) {
                last = last.thenCompose(time -> fetch(hawser, places.get(0).share, selection)
                        .thenApply(found -> Math.max(time, found.extract().since())));
            }
        }
        return last;
    }

    private static List<Selection> selectionsOf(List<Place> places) {
        List<Selection> selections = new ArrayList<>();
        List<Key> keys = new ArrayList<>();
        for (Place place : places) {
            if (place.span instanceof Key key) {
                keys.add(key);
            } else {
                selections.add(Selection.of(place.span));
            }
        }
        keys.sort(null);
        for (int from = 0; from < keys.size(); from += Selection.MAX_KEYS) {
            selections.add(Selection.ofKeys(keys.subList(from, Math.min(keys.size(), from + Selection.MAX_KEYS))));
        }
        return selections;
    }

    private static CompletableFuture<ToProcess.Fetched> fetch(HawserClient hawser, String share, Selection selection) {
        return hawser.feeds().fetcher().fetch(share, ToGateway.Fetch.ANY_GENERATION, 0, true, selection);
    }
}
