package dev.hawser.client.transaction;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.ClientSettings;
import dev.hawser.client.threads.Completions;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The side of transactions that is off the loop: it starts calls, runs their bodies, and hands back their outcomes. */
public final class Bodies {
    /** Only for reporting misuse. A transaction is always passed, never found here. */
    private static final ThreadLocal<boolean[]> INSIDE_BODY = ThreadLocal.withInitial(() -> new boolean[1]);

    private final ClientSettings settings;
    private final Loop loop;
    private final Inbox inbox;
    private final Completions completions;
    private final Views views;
    private final TransactionIds ids;
    private final Calls calls;
    private final Door door;

    public Bodies(
            ClientSettings settings,
            Loop loop,
            Inbox inbox,
            Completions completions,
            Views views,
            TransactionIds ids,
            Calls calls) {
        this.settings = settings;
        this.loop = loop;
        this.inbox = inbox;
        this.completions = completions;
        this.views = views;
        this.ids = ids;
        this.calls = calls;
        this.door = calls.door;
    }

    /** Tells whether the calling thread is running a transaction's body. */
    public static boolean isInsideBody() {
        return INSIDE_BODY.get()[0];
    }

    /** Runs a transaction on the calling thread. */
    public <T extends @Nullable Object> Outcome<T> transact(TransactionOptions options, Function<Transaction, T> body) {
        return new BlockingCaller(options, body).await().outcomeOrThrow();
    }

    /** Starts a transaction on the executor. */
    public <T extends @Nullable Object> CompletableFuture<Outcome<T>> start(
            TransactionOptions options, Function<Transaction, T> body) {
        var caller = new AsyncCaller<T>(options, body);
        caller.start();
        return caller.result;
    }

    /** What both kinds of caller do on the body's thread. */
    private abstract class Runner implements Call.Caller {
        final Call call;
        private final Function<Transaction, ? extends @Nullable Object> body;

        Runner(TransactionOptions options, Function<Transaction, ? extends @Nullable Object> body) {
            if (INSIDE_BODY.get()[0]) {
                throw new IllegalStateException("Transactions cannot be nested, because the outer body may run again. "
                        + "Pass the outer transaction to the inner work, or start that after the outer one has ended.");
            }
            this.body = Objects.requireNonNull(body);
            TransactionId given = options.id();
            TxId id = given == null ? ids.mint() : TransactionIds.toKernel(given);
            long now = loop.nowMicros();
            Duration deadline = Objects.requireNonNullElse(options.deadline(), settings.deadline());
            call = new Call(id, options, now, now + ClientSettings.toMicros(deadline), this);
        }

        /** Ends a call that the loop has never seen, or can no longer be told of. */
        abstract void endHere(Ending ending);

        /** Counts the call in, and tells whether it may start now. */
        final boolean admit() {
            String overload = door.countIn();
            if (overload != null) {
                endHere(call.refused(RefusalReason.OVERLOADED, overload));
            } else if (call.options.id() != null
                    && !(TransactionIds.isWellFormed(call.publicId) && ids.spend(call.id))) {
                endHere(call.refused(
                        RefusalReason.INVALID,
                        "Its id has been used before, and an id serves one transaction. Resolve it to learn the "
                                + "earlier outcome, and take a new id to run the work again."));
            } else if (call.options.id() != null && !ids.isOwn(call.id)) {
                handOver(new Run.Foreign());
            } else {
                return true;
            }
            return false;
        }

        final void countOut() {
            door.countOut();
        }

        final void runAndHandOver() {
            handOver(mustWait() ? new Run.Deferred() : run());
        }

        final boolean mustWait() {
            return !call.knownToLoop && (door.hasQueue() || !ViewWaits.hasReachedToken(views.latest(), call));
        }

        final void handOver(Run run) {
            boolean knownToLoop = call.knownToLoop;
            call.knownToLoop = true;
            if (!knownToLoop && run instanceof Run.Settled settled) {
                endHere(settled.ending());
            } else if (!inbox.post(() -> calls.onRun(call, run)) && !knownToLoop) {
                endHere(calls.refusalAfterClose(call));
            }
        }

        private Run run() {
            while (true) {
                int number = call.runs + 1;
                call.runs = number;
                var draft = new Draft(call.publicId, number, views);
                try {
                    Object value = applyBody(draft);
                    if (draft.stop() == null && draft.useByAnotherThread() == null) {
                        return seal(draft, value);
                    }
                } catch (Submission.Unsendable unsendable) {
                    return new Run.Settled(call.refused(unsendable.reason, unsendable.advice));
                } catch (Throwable thrown) {
                    if (draft.stop() == null && draft.useByAnotherThread() == null) {
                        return new Run.Settled(Ending.threw(thrown));
                    }
                }
                IllegalStateException misuse = draft.useByAnotherThread();
                if (misuse != null) {
                    return new Run.Settled(Ending.threw(new IllegalStateException(misuse.getMessage(), misuse)));
                }
                if (draft.stop() != Draft.Stop.NEWER_SHARE) {
                    return new Run.Stopped(draft);
                }
            }
        }

        private @Nullable Object applyBody(Draft draft) {
            boolean[] inside = INSIDE_BODY.get();
            // A pool's thread that waits inside one body may be lent to another.
            boolean wasInside = inside[0];
            inside[0] = true;
            long startMicros = loop.nowMicros();
            try {
                return body.apply(draft);
            } finally {
                inside[0] = wasInside;
                draft.end();
                call.bodyMicros += loop.nowMicros() - startMicros;
            }
        }

        private Run seal(Draft draft, @Nullable Object value) {
            var submission = new Submission(draft, call.id, call.nextAttempt, call.rank, ids.heardThrough(call.id));
            // Looked at here, so that a busy loop need not.
            draft.overwrittenIn(views.latest());
            return new Run.Ready(draft, submission, value);
        }
    }

    private final class BlockingCaller extends Runner {
        private final Thread thread = Thread.currentThread();
        private volatile boolean mustRun;
        private volatile @Nullable Ending ending;

        BlockingCaller(TransactionOptions options, Function<Transaction, ? extends @Nullable Object> body) {
            super(options, body);
        }

        Ending await() {
            if (admit()) {
                runUnlessInterrupted();
            }
            boolean interrupted = false;
            Ending result;
            while ((result = ending) == null) {
                if (Thread.interrupted()) {
                    interrupted = true;
                    inbox.post(() -> calls.giveUp(call));
                } else if (mustRun && !interrupted) {
                    mustRun = false;
                    runAndHandOver();
                } else {
                    LockSupport.park(this);
                }
            }
            if (interrupted) {
                thread.interrupt();
            }
            return result;
        }

        /** Sending for a thread that will not wait would only make an unknown outcome. */
        private void runUnlessInterrupted() {
            if (thread.isInterrupted()) {
                endHere(call.refused(RefusalReason.UNAVAILABLE, "Its thread had been interrupted."));
            } else {
                runAndHandOver();
            }
        }

        @Override
        public void runAgain() {
            mustRun = true;
            LockSupport.unpark(thread);
        }

        @Override
        public void end(Ending result) {
            endHere(result);
            LockSupport.unpark(thread);
        }

        @Override
        void endHere(Ending result) {
            countOut();
            ending = result;
        }
    }

    private final class AsyncCaller<T extends @Nullable Object> extends Runner {
        final CompletableFuture<Outcome<T>> result = new CompletableFuture<>();

        AsyncCaller(TransactionOptions options, Function<Transaction, T> body) {
            super(options, body);
        }

        void start() {
            if (!admit()) {
                return;
            }
            if (mustWait()) {
                handOver(new Run.Deferred());
            } else {
                runAgain();
            }
        }

        @Override
        public void runAgain() {
            try {
                settings.executor().execute(this::runAndHandOver);
            } catch (RejectedExecutionException rejected) {
                handOver(new Run.Settled(call.refused(
                        RefusalReason.OVERLOADED, "The connection's executor is full, or has been shut down.")));
            }
        }

        @Override
        public void runAgainWithOthers() {
            completions.add(this::runAgain);
        }

        @Override
        public void end(Ending ending) {
            completions.add(() -> endHere(ending));
        }

        @Override
        void endHere(Ending ending) {
            countOut();
            if (ending.thrown() != null) {
                result.completeExceptionally(ending.thrown());
            } else {
                result.complete(ending.outcomeOrThrow());
            }
        }
    }
}
