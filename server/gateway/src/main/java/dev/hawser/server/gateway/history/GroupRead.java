package dev.hawser.server.gateway.history;

import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.Coverage;
import dev.hawser.server.peers.GroupCoverage;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.ToHistory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks one store after another about a group's history, until one sends a page, or their coverage settles the question. Any replica's page
 * will do, since it has only what is committed.
 */
final class GroupRead implements Exchange.Question {
    /** A store that has no news answers after two. */
    private static final int PATIENCE_TICKS = 6;

    /** The coverage can be relied on only if there is no page. */
    record Result(ToHistory.@Nullable Page page, GroupCoverage coverage) {}

    private final Exchange exchange;
    private final int group;
    private final Layout layout;
    private final HistoryPosition after;
    private final LongFunction<ToHistory> question;
    private final Kind kind;
    private final Predicate<GroupCoverage> isConclusive;
    private final Answer<Result> answer;
    private final long startMicros;
    private final ArrayDeque<Integer> unasked = new ArrayDeque<>();
    private final Set<Integer> heard = new TreeSet<>();

    /** By store, the number of the question that it has yet to answer. */
    private final Map<Integer, Long> unanswered = new TreeMap<>();

    /** What the stores have that have no page to send. */
    private final Map<Integer, Coverage> lacking = new TreeMap<>();

    private enum Kind {
        PAGE,
        TIME,
        COVERAGE
    }

    private GroupRead(
            Exchange exchange,
            int group,
            Layout layout,
            Kind kind,
            HistoryPosition after,
            LongFunction<ToHistory> question,
            Predicate<GroupCoverage> isConclusive,
            Answer<Result> answer) {
        this.exchange = exchange;
        this.group = group;
        this.layout = layout;
        this.kind = kind;
        this.after = after;
        this.question = question;
        this.isConclusive = isConclusive;
        this.answer = answer;
        startMicros = exchange.routes.loop().nowMicros();
        unasked.addAll(sources());
        Integer last = exchange.lastSources.get(group);
        if (last != null && last != exchange.routes.leaderOf(group) && unasked.remove(last)) {
            unasked.addFirst(last);
        }
    }

    /** Gets a page that reaches beyond the position, unless what follows that is lost. */
    static void page(
            Exchange exchange,
            int group,
            Layout layout,
            String pattern,
            HistoryPosition after,
            int maxBytes,
            Answer<Result> answer) {
        exchange.ask(new GroupRead(
                exchange,
                group,
                layout,
                Kind.PAGE,
                after,
                request -> new ToHistory.Read(exchange.routes.lane(), request, group, pattern, after, maxBytes),
                coverage -> coverage.isLostAfter(after),
                answer));
    }

    /** Gets the page that answers a question about a time of day, unless that is not within the history. */
    static void time(
            Exchange exchange, int group, Layout layout, LongFunction<ToHistory> question, Answer<Result> answer) {
        exchange.ask(new GroupRead(
                exchange,
                group,
                layout,
                Kind.TIME,
                HistoryPosition.START,
                question,
                coverage -> coverage.knowsWhereWhole() && !coverage.isBeingMended(),
                answer));
    }

    /** Gathers the stores' coverage, until it says enough. */
    static void coverage(
            Exchange exchange,
            int group,
            Layout layout,
            Predicate<GroupCoverage> saysEnough,
            Answer<GroupCoverage> answer) {
        exchange.ask(new GroupRead(
                exchange,
                group,
                layout,
                Kind.COVERAGE,
                HistoryPosition.START,
                request -> new ToHistory.Read(exchange.routes.lane(), request, group, "", HistoryPosition.START, 0),
                saysEnough,
                answer.after(result -> answer.accept(result.coverage))));
    }

    @Override
    public long numberOr(long fresh) {
        return unasked.isEmpty() ? fresh : unanswered.getOrDefault(unasked.element(), fresh);
    }

    @Override
    public long ask(long request) {
        Integer store = unasked.poll();
        if (store == null) {
            unasked.addAll(sources());
            return exchange.routes.silence().tickMicros() / (lacking.keySet().containsAll(unasked) ? 1 : 10);
        }
        unanswered.put(store, request);
        exchange.courier.send(ToHistory.ofStore(store), question.apply(request));
        return exchange.routes.silence().microsOf(PATIENCE_TICKS);
    }

    @Override
    public boolean take(int store, ToHistory reply) {
        heard.add(store);
        unanswered.remove(store);
        boolean isHolder = holders().contains(store);
        boolean hasNews =
                reply instanceof ToHistory.Page page && page.page().through().isAfter(after);
        if (hasNews && kind != Kind.COVERAGE && (isHolder || kind == Kind.PAGE)) {
            var page = (ToHistory.Page) reply;
            exchange.lastSources.put(group, store);
            exchange.endTimes.merge(group, page.endTime(), Math::min);
            answer.accept(new Result(page, new GroupCoverage(holders(), lacking)));
            return true;
        } else if (reply instanceof ToHistory.Covering covering) {
            lacking.put(store, covering.coverage());
        } else if (!isHolder) {
            lacking.put(store, Coverage.none(group));
        } else if (hasNews) {
            lacking.put(store, Coverage.wholeAfter(group, 0));
        } else {
            lacking.remove(store);
        }
        var coverage = new GroupCoverage(holders(), lacking);
        boolean isFinal = hasHeardEnough(coverage) && isConclusive.test(coverage);
        if (isFinal && coverage.wholeAfter() == Long.MAX_VALUE) {
            fail("no store has any history of group %d. Check that 'history.size' is not 0m".formatted(group));
        } else if (isFinal) {
            answer.accept(new Result(null, coverage));
        }
        return isFinal;
    }

    /** A consumer is told of a loss only on the word of every store. The other questions go by the stores that answer. */
    private boolean hasHeardEnough(GroupCoverage coverage) {
        if (kind == Kind.PAGE) {
            return unheard().isEmpty();
        }
        return heard.containsAll(sources())
                || (kind == Kind.COVERAGE && coverage.wholeAfter() == 0)
                || exchange.routes.loop().nowMicros() - startMicros
                        >= exchange.routes.silence().unreachableMicros();
    }

    @Override
    public void giveUp() {
        List<Integer> unheard = unheard();
        if (after.time() > exchange.routes.clock().now()) {
            fail(Pages.IN_THE_FUTURE);
        } else if (heard.isEmpty()
                && exchange.catalog.dataGroups().stream().noneMatch(exchange.routes::seemsLeaderless)) {
            fail("the stores of group %d are too busy to send its history".formatted(group));
        } else if (unheard.containsAll(holders())) {
            fail("the history of group %d stands still, as a group has no leader. See 'hawser status'"
                    .formatted(group));
        } else if (unheard.isEmpty()) {
            fail("the stores of group %d are still putting this part of the history together".formatted(group));
        } else {
            fail("only servers %s may still have the history after this position, and they have not sent it"
                    .formatted(unheard));
        }
    }

    private List<Integer> unheard() {
        return layout.members().stream()
                .filter(server -> server.member().store() && !lacking.containsKey(server.id()))
                .map(ServerEntry::id)
                .toList();
    }

    private void fail(String text) {
        answer.fail(new Problem(Problem.Code.UNAVAILABLE, text));
    }

    private List<Integer> sources() {
        return HistorySources.of(group, layout, exchange.paths);
    }

    private List<Integer> holders() {
        return HistorySources.holdersOf(group, layout);
    }
}
