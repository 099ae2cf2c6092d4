package dev.hawser.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Does blocking work side by side, on threads that end with it. */
final class AtOnce {
    private AtOnce() {}

    /** Returns the results in order, or throws the first failure as soon as there is one. */
    static <T, R> List<R> map(List<T> items, Function<T, R> work) {
        var failed = new CompletableFuture<R>();
        List<CompletableFuture<R>> results = new ArrayList<>();
        for (T item : items) {
            CompletableFuture<R> result = CompletableFuture.supplyAsync(() -> work.apply(item), AtOnce::startThread);
            result.exceptionallyCompose(failure -> {
                failed.completeExceptionally(failure);
                return failed;
            });
            results.add(result);
        }
        try {
            CompletableFuture.anyOf(failed, CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)))
                    .join();
        } catch (CompletionException wrapped) {
            throw wrapped.getCause() instanceof RuntimeException failure ? failure : wrapped;
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    static void run(Runnable... tasks) {
        map(List.of(tasks), task -> {
            task.run();
            return true;
        });
    }

    private static void startThread(Runnable body) {
        var thread = new Thread(body, "bench-step");
        thread.setDaemon(true);
        thread.start();
    }
}
