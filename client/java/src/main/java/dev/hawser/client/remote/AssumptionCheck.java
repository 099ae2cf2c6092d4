package dev.hawser.client.remote;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Assumptions;
import dev.hawser.client.raw.Assumptions.Assumption;
import dev.hawser.client.raw.Assumptions.Finding;
import dev.hawser.client.raw.Assumptions.Place;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Extract;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Fetches the keys of one run's {@link Assumptions}, many at a time. It runs on the loop. */
final class AssumptionCheck {
    private static final int MAX_UNANSWERED = 32;

    private final Assumptions assumptions;
    private final Iterator<Assumption> unsent;
    private final Function<Place, Extracts.Request> send;
    private final BooleanSupplier isWanted;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private int unanswered;
    private boolean allHold = true;

    AssumptionCheck(Assumptions assumptions, Function<Place, Extracts.Request> send, BooleanSupplier isWanted) {
        this.assumptions = assumptions;
        this.send = send;
        this.isWanted = isWanted;
        unsent = assumptions.takeUnchecked().iterator();
    }

    /** Tells whether all hold. It fails if a fetch does. */
    CompletableFuture<Boolean> start() {
        sendMore();
        return result;
    }

    private void sendMore() {
        while (unsent.hasNext() && unanswered < MAX_UNANSWERED && !result.isDone() && isWanted.getAsBoolean()) {
            Assumption next = unsent.next();
            unanswered++;
            Extracts.Request request = send.apply(next.place());
            var unused = request.answer()
                    .thenApply(fetched -> next.isRefutedBy(findingOf(request)))
                    .whenComplete((isRefuted, failure) -> {
                        if (result.isDone()) {
                            return;
                        }
                        unanswered--;
                        if (failure != null || isRefuted) {
                            allHold = false;
                            assumptions.learn(next.place(), () -> findingOf(request));
                        }
                        if (failure != null) {
                            result.completeExceptionally(failure);
                        }
                        sendMore();
                    });
        }
        if (unanswered == 0 && !unsent.hasNext()) {
            result.complete(allHold);
        }
    }

    private static Finding findingOf(Extracts.Request request) {
        Extract extract = request.get().extract();
        Key key = request.selection().range().from();
        byte[] object = Pages.EMPTY.with(extract.objects()).get(key);
        Key sample = object != null ? key : extract.sample();
        return new Finding(object, sample.equals(Key.EMPTY) ? null : sample);
    }
}
