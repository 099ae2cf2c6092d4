package dev.hawser.client;

import dev.hawser.UnavailableException;
import java.util.concurrent.CompletableFuture;

/**
 * The caller's future of an order. If the caller ends it, as {@code cancel} and {@code orTimeout} do, the order learns that first. So it
 * cannot follow one that a dependent stage gives.
 */
final class OrderFuture<T> extends CompletableFuture<T> {
    private final CompletableFuture<T> order;

    OrderFuture(CompletableFuture<T> order) {
        this.order = order;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        boolean isTooLate = order instanceof Order<T> irrevocable && !irrevocable.tryWithdraw();
        if (order.cancel(false) && isTooLate) {
            super.completeExceptionally(new UnavailableException(
                    "The call was cancelled after its order had gone out. That may have taken effect, or may still."));
        }
        return !isTooLate && super.cancel(mayInterruptIfRunning);
    }

    @Override
    public boolean complete(T value) {
        order.cancel(false);
        return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        order.cancel(false);
        return super.completeExceptionally(failure);
    }
}
