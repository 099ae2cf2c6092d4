package dev.hawser.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The library among an application's own threads and class loaders. */
class HostingTest {
    private final TestCluster cluster = TestCluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void callbacksThatWaitForTransactionsStarveNone() {
        Hawser hawser = cluster.connect();
        SharedMap<String, Integer> stock = hawser.create("depot").map("stock", Integer.class);
        hawser.runAsync(tx -> stock.put(tx, "seals", 0)).join();
        Function<Transaction, Boolean> addOne = tx -> {
            stock.put(tx, "seals", stock.require(tx, "seals") + 1);
            return true;
        };

        List<CompletableFuture<List<Outcome<Boolean>>>> pairs = Stream.generate(() -> hawser.transactAsync(addOne)
                        .thenApply(first -> List.of(first, hawser.tryTransact(TransactionOptions.DEFAULT, addOne))))
                .limit(3L * Runtime.getRuntime().availableProcessors())
                .toList();

        assertThat(pairs).flatExtracting(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Committed.class);
    }

    @Test
    void bodiesAndWatchersRunWithTheApplicationsClassLoader() {
        ClassLoader usual = Thread.currentThread().getContextClassLoader();
        var application = new ClassLoader(usual) {};
        var ofWatcher = new CompletableFuture<ClassLoader>();
        var ofBody = new CompletableFuture<ClassLoader>();
        Thread.currentThread().setContextClassLoader(application);
        Hawser hawser;
        try {
            hawser = cluster.connect();
            hawser.watch((snapshot, changes) ->
                    ofWatcher.complete(Thread.currentThread().getContextClassLoader()));
        } finally {
            Thread.currentThread().setContextClassLoader(usual);
        }

        hawser.runAsync(tx -> ofBody.complete(Thread.currentThread().getContextClassLoader()))
                .join();

        assertThat(ofBody.join()).isSameAs(application);
        assertThat(ofWatcher.join()).isSameAs(application);
    }
}
