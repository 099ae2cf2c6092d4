package dev.hawser.client.remote;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Assumptions;
import dev.hawser.client.raw.Assumptions.Assumption;
import dev.hawser.client.raw.Assumptions.Finding;
import dev.hawser.client.raw.Assumptions.Place;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.values.CollectionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * Fetches the keys of one run's {@link Assumptions}. One fetch names a batch of them, and those that its answer has not reached are split into smaller
 * batches. It runs on the loop.
 */
final class AssumptionCheck {
    private static final int BATCHES_PER_SPLIT = 32;
    private static final int MAX_BATCH_BYTES = 32 << 10;
    private static final int MAX_UNANSWERED_WEIGHT = 256;

    /** A gateway sets so much more memory aside for a range than for one key. */
    private static final int WEIGHT_OF_A_RANGE = 8;

    private final Assumptions assumptions;
    private final Queue<List<Assumption>> unsent = new ArrayDeque<>();
    private final BiFunction<ShareIdentity, Selection, Extracts.Request> send;
    private final BooleanSupplier isWanted;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private int unansweredWeight;
    private boolean allHold = true;

    AssumptionCheck(
            Assumptions assumptions,
            BiFunction<ShareIdentity, Selection, Extracts.Request> send,
            BooleanSupplier isWanted) {
        this.assumptions = assumptions;
        this.send = send;
        this.isWanted = isWanted;
    }

    /** Tells whether all hold. It fails if a fetch does. */
    CompletableFuture<Boolean> start() {
        Map<Place, List<Assumption>> byCollection = new LinkedHashMap<>();
        for (Assumption assumption : assumptions.takeUnchecked()) {
            byCollection
                    .computeIfAbsent(collectionOf(assumption.place()), any -> new ArrayList<>())
                    .add(assumption);
        }
        for (List<Assumption> neighbours : byCollection.values()) {
            neighbours.sort(Comparator.comparing(AssumptionCheck::keyOf));
            split(neighbours, Selection.MAX_KEYS);
        }
        sendMore();
        return result;
    }

    /** Takes how many keys an answer is likely to reach, if they are named. */
    private void split(List<Assumption> sorted, int reach) {
        int longest =
                sorted.stream().mapToInt(each -> keyOf(each).length()).max().orElse(1);
        int wanted = Math.max((sorted.size() + BATCHES_PER_SPLIT - 1) / BATCHES_PER_SPLIT, reach);
        int size = Math.min(wanted, Math.min(Selection.MAX_KEYS, MAX_BATCH_BYTES / longest));
        for (int from = 0; from < sorted.size(); from += size) {
            unsent.add(sorted.subList(from, Math.min(from + size, sorted.size())));
        }
    }

    private void sendMore() {
        while (!unsent.isEmpty()
                && unansweredWeight < MAX_UNANSWERED_WEIGHT
                && !result.isDone()
                && isWanted.getAsBoolean()) {
            List<Assumption> batch = unsent.remove();
            int weight = batch.size() == 1 ? 1 : WEIGHT_OF_A_RANGE;
            unansweredWeight += weight;
            Extracts.Request request = send.apply(batch.get(0).place().share(), selectionOf(batch));
            var unused = request.answer()
                    .thenAccept(fetched -> check(batch, fetched.extract()))
                    .whenComplete((checked, failure) -> {
                        if (result.isDone()) {
                            return;
                        }
                        unansweredWeight -= weight;
                        if (failure != null) {
                            batch.forEach(
                                    each -> assumptions.learn(each.place(), () -> findingIn(request, keyOf(each))));
                            result.completeExceptionally(failure);
                        }
                        sendMore();
                    });
        }
        if (unansweredWeight == 0 && unsent.isEmpty()) {
            result.complete(allHold);
        }
    }

    private void check(List<Assumption> batch, Extract extract) {
        if (result.isDone()) {
            // The next run may be using the assumptions, on another thread.
            return;
        }
        Pages objects = Pages.EMPTY.with(extract.objects());
        int reached = 0;
        for (; reached < batch.size() && extract.range().contains(keyOf(batch.get(reached))); reached++) {
            Assumption assumption = batch.get(reached);
            Finding finding = findingIn(extract, objects, keyOf(assumption));
            if (assumption.isRefutedBy(finding)) {
                allHold = false;
                assumptions.learn(assumption.place(), () -> finding);
            }
        }
        split(batch.subList(reached, batch.size()), reached);
    }

    private Selection selectionOf(List<Assumption> batch) {
        Selection named =
                Selection.ofKeys(batch.stream().map(AssumptionCheck::keyOf).toList());
        return batch.size() == 1 ? Selection.of(named.range().from()) : named;
    }

    /** Throws why the request has failed, if it has. */
    private static Finding findingIn(Extracts.Request request, Key key) {
        Extract extract = request.get().extract();
        return findingIn(extract, Pages.EMPTY.with(extract.objects()), key);
    }

    private static Finding findingIn(Extract extract, Pages objects, Key key) {
        byte[] object = objects.get(key);
        Key alike = object != null ? key : objects.otherSpellingOf(key);
        Key sample = alike != null
                ? alike
                : Objects.requireNonNullElse(objects.firstIn(KeyRange.ORDINARY), extract.sample());
        return new Finding(object, sample.equals(Key.EMPTY) ? null : sample);
    }

    private static Place collectionOf(Place place) {
        CollectionKey collection = CollectionKey.owning(place.key());
        return collection == null ? place : new Place(place.share(), collection.prefix());
    }

    private static Key keyOf(Assumption assumption) {
        return assumption.place().key();
    }
}
