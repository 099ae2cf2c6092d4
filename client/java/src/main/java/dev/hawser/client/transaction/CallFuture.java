package dev.hawser.client.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future of a transaction, or a stage that depends on it. A caller who ends it early, as {@code cancel} and {@code orTimeout} do,
 * will never see the body's value. So that succeeds only if the transaction can be stopped with nothing written. Once
 * something may have been written it never succeeds, since Java skips the function of a stage that has been ended.
 */
final class CallFuture<T> extends CompletableFuture<T> {
    private final Gate gate;

    private CallFuture(Gate gate) {
        this.gate = gate;
    }

    /** Takes what ends the call once its caller has left. */
    CallFuture(Runnable stopCall) {
        gate = new Gate(this, stopCall);
    }

    /** Is only for prefetching. */
    Object gate() {
        return gate;
    }

    /** Tells whether an attempt that writes may be sent. From then on, the caller cannot leave. */
    boolean tryHold() {
        return gate.tryHold();
    }

    /** Takes the news that the attempt was denied. A caller who has tried to leave meanwhile now does, on the executor. */
    void release(Executor executor) {
        gate.release(executor);
    }

    void deliver(T value, boolean mayHaveCommitted) {
        gate.outcome = value;
        gate.deliver(mayHaveCommitted, () -> super.complete(value));
    }

    void deliverFailure(Throwable failure) {
        gate.deliver(false, () -> super.completeExceptionally(failure));
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallFuture<>(gate);
    }

    /** The inherited stage would give futures that can be ended at any time. */
    @Override
    public CompletionStage<T> minimalCompletionStage() {
        return copy();
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return leave(() -> super.cancel(mayInterruptIfRunning));
    }

    /** A wrapper may pass the outcome on to a stage of its own, as that drops nothing. */
    @Override
    @SuppressWarnings("ReferenceEquality") // An outcome's equals would call that of the body's value.
    public boolean complete(T value) {
        return (value != null && value == gate.outcome) ? super.complete(value) : leave(() -> super.complete(value));
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        return leave(() -> super.completeExceptionally(failure));
    }

    /** The inherited method would complete this future without a call of {@link #complete}. */
    @Override
    public CompletableFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
        var unused = CompletableFuture.supplyAsync(supplier, executor)
                .handle((value, failure) -> failure == null ? complete(value) : completeExceptionally(failure));
        return this;
    }

    @Override
    public void obtrudeValue(T value) {
        leave(() -> {
            super.obtrudeValue(value);
            return true;
        });
    }

    @Override
    public void obtrudeException(Throwable failure) {
        leave(() -> {
            super.obtrudeException(failure);
            return true;
        });
    }

    private boolean leave(BooleanSupplier completion) {
        return isDone() ? completion.getAsBoolean() : gate.leave(completion);
    }

    private void markCancelled() {
        super.cancel(false);
    }

    /** Decides the race between the loop, which sends attempts, and a caller who leaves. All stages of one call share it. */
    private static final class Gate {
        private final CallFuture<?> root;
        private final Runnable stopCall;
        private final List<Runnable> postponed = new ArrayList<>(0);
        private volatile @Nullable Object outcome;
        private boolean isHeld;
        private boolean isLeft;
        private boolean isDelivered;
        private boolean mayHaveWritten;
        private @Nullable Thread deliverer;

        Gate(CallFuture<?> root, Runnable stopCall) {
            this.root = root;
            this.stopCall = stopCall;
        }

        synchronized boolean tryHold() {
            isHeld = !isLeft;
            return isHeld;
        }

        void release(Executor executor) {
            List<Runnable> completions;
            synchronized (this) {
                isHeld = false;
                if (postponed.isEmpty()) {
                    return;
                }
                isLeft = true;
                completions = List.copyOf(postponed);
                postponed.clear();
            }
            stopCall.run();
            executor.execute(() -> {
                completions.forEach(Runnable::run);
                root.markCancelled();
            });
        }

        /** The hold lasts until the stages that run at once have the outcome, or a timeout on one of them could still drop it. */
        void deliver(boolean mayHaveCommitted, Runnable completion) {
            synchronized (this) {
                if (deliverer != null) {
                    return;
                }
                mayHaveWritten = isHeld && mayHaveCommitted;
                if (!tryHold()) {
                    return;
                }
                postponed.clear();
                deliverer = Thread.currentThread();
            }
            completion.run();
            synchronized (this) {
                isDelivered = true;
            }
            postponed.forEach(Runnable::run);
        }

        boolean leave(BooleanSupplier completion) {
            boolean isOver;
            synchronized (this) {
                if (mayHaveWritten) {
                    return false;
                }
                isOver = isDelivered || Thread.currentThread().equals(deliverer);
                if (isHeld && !isOver) {
                    postponed.add(() -> {
                        var unused = completion.getAsBoolean();
                    });
                    return false;
                }
                isLeft = true;
            }
            if (isOver) {
                return completion.getAsBoolean();
            }
            stopCall.run();
            try {
                return completion.getAsBoolean();
            } finally {
                root.markCancelled();
            }
        }
    }
}
