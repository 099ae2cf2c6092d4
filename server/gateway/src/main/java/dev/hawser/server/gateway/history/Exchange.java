package dev.hawser.server.gateway.history;

import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A lane's questions about the history, and about shares that it does not hold. Each is asked again and again, until an answer satisfies it or its time is up. */
public final class Exchange {
    /** One question to the stores. */
    interface Question {
        /** Returns the number for the next time. A store knows a repeat by the number of its original. */
        long numberOr(long fresh);

        /** Sends it under this number, and returns how long to wait before the next time. */
        long ask(long request);

        /** Takes an answer, and tells whether that ends the question. If not, it is asked again at once. */
        boolean take(int server, ToHistory answer);

        void giveUp();

        /** Tells whether no answer can come any more. */
        default boolean isFutile() {
            return false;
        }
    }

    final Routes routes;
    final Courier courier;
    final Paths paths;
    final Catalog catalog;

    /** By group, the store that sent the last page. */
    final Map<Integer, Integer> lastSources = new TreeMap<>();

    /** By group, the time after which it need not be asked. */
    final Map<Integer, Long> endTimes = new TreeMap<>();

    private final Map<Long, Asked> byRequest = new HashMap<>();

    private final class Asked {
        final Question question;
        final long deadlineMicros;
        final List<Long> requests = new ArrayList<>();

        @Nullable
        Timer timer;

        Asked(Question question) {
            this.question = question;
            deadlineMicros = routes.loop().nowMicros() + routes.silence().patienceMicros();
        }

        void ask() {
            if (routes.loop().nowMicros() >= deadlineMicros || (timer != null && question.isFutile())) {
                end();
                question.giveUp();
                return;
            }
            long request = question.numberOr(routes.loop().random().nextLong());
            requests.add(request);
            byRequest.put(request, this);
            timer = routes.loop().schedule(question.ask(request), this::ask);
        }

        /** A late answer counts too, as it may be large for its link. Only the latest request's leads to another. */
        void take(int server, ToHistory answer) {
            if (question.take(server, answer)) {
                end();
            } else if (answer.request() == requests.get(requests.size() - 1)) {
                Objects.requireNonNull(timer).cancel();
                ask();
            }
        }

        void end() {
            Objects.requireNonNull(timer).cancel();
            requests.forEach(byRequest::remove);
        }
    }

    public Exchange(Routes routes, Courier courier, Paths paths, Catalog catalog) {
        this.routes = routes;
        this.courier = courier;
        this.paths = paths;
        this.catalog = catalog;
    }

    public void start() {
        courier.open(
                Mailbox.Kind.HISTORY,
                ToHistory.ofLane(courier.self(), routes.lane()).number(),
                ToHistory::read,
                (server, answer) -> {
                    Asked asked = byRequest.remove(answer.request());
                    if (asked != null) {
                        asked.take(server, answer);
                    }
                });
    }

    /** Sends the group's leader a question, which is made from its number, and takes the first answer. */
    public void askLeader(int group, LongFunction<Message> question, Answer<ToHistory> answer) {
        ask(new Question() {
            private @Nullable Long firstRequest;

            @Override
            public long numberOr(long fresh) {
                firstRequest = Objects.requireNonNullElse(firstRequest, fresh);
                return firstRequest;
            }

            @Override
            public long ask(long request) {
                routes.send(group, question.apply(request));
                return routes.silence().resendMicros();
            }

            @Override
            public boolean take(int server, ToHistory reply) {
                answer.accept(reply);
                return true;
            }

            @Override
            public void giveUp() {
                answer.fail(Routes.unavailable(group));
            }

            @Override
            public boolean isFutile() {
                Layout layout = catalog.layout();
                return layout != null && layout.isRetired(group);
            }
        });
    }

    void ask(Question question) {
        new Asked(question).ask();
    }

    /** Asks each of the groups, and answers with all their results in that order, or with the first failure. */
    public static <T> void askEach(List<Integer> groups, BiConsumer<Integer, Answer<T>> ask, Answer<List<T>> answer) {
        Map<Integer, T> results = new TreeMap<>();
        var failed = new AtomicBoolean();
        for (int group : groups) {
            ask.accept(
                    group,
                    Answer.of(
                            result -> {
                                if (failed.get()) {
                                    return;
                                }
                                results.put(group, result);
                                if (results.size() == groups.size()) {
                                    answer.accept(List.copyOf(results.values()));
                                }
                            },
                            problem -> {
                                if (!failed.getAndSet(true)) {
                                    // A question to a silent group would keep them for seconds.
                                    results.clear();
                                    answer.fail(problem);
                                }
                            }));
        }
    }
}
