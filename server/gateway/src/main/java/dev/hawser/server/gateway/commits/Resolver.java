package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess.Resolution;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Question;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane.Fenced;
import dev.hawser.server.peers.ToLane.Finding;
import dev.hawser.server.safety.Findings;
import dev.hawser.server.safety.Findings.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what became of ids, by fencing each in the directory and then in every group. An outage can leave thousands
 * unknown at once. They all share a round of the directory, and as many as fit easily in a batch are then pursued together,
 * so a pile takes a few rounds however slow those are, and the groups keep room for the commits that follow it.
 *
 * <p>A commit is final without any fence. So while the directory keeps an id waiting, the groups are asked whether they have one. And the
 * {@link Findings#ARBITER} is asked for its fence, which stands in for the directory's if it rules out a group that this server has not heard of.
 *
 * <p>An adoption goes the same way, but its fences let the adopter's attempts through. It succeeds where a resolution
 * would say <em>nothing written</em>.
 */
public final class Resolver {
    private static final int MAX_PURSUED = 1_024;

    /** More than this are asked about more rarely, as repeats would feed the very delay that causes them. */
    private static final int MAX_REPEATS_PER_PERIOD = 256;

    private static final int MAX_SOUGHT_PER_TICK = 128;

    /** Adopters ask this group before the others. If two asked all at once, each could get some, and both would fail. */
    private static final int ARBITER = 1;

    private final Routes routes;
    private final TimeRounds rounds;
    private final Catalog catalog;
    private final Digests digests;
    private final Map<Question, Inquiry> inquiries = new HashMap<>();

    /** Those that wait for the directory, in the order in which the groups were last asked about them. */
    private final Set<Inquiry> atDirectory = new LinkedHashSet<>();

    /** Those whose groups have been counted, and that wait to be pursued. */
    private final Deque<Inquiry> waiting = new ArrayDeque<>();

    private final Set<Inquiry> pursued = new LinkedHashSet<>();

    public Resolver(Routes routes, TimeRounds rounds, Catalog catalog) {
        this.routes = routes;
        this.rounds = rounds;
        this.catalog = catalog;
        this.digests = new Digests(catalog);
    }

    /** Answers on the lane's loop, and within some seconds. See {@link ToGroup.Fence} for wide fences. */
    public void resolve(ToGateway.Resolve resolve, boolean isWide, Answer<Outcome> answer) {
        Question question = resolve.attempt() == 0
                ? Question.about(resolve.id())
                : Question.about(new AttemptId(resolve.id(), resolve.attempt(), digests.of(resolve.fingerprint())));
        inquire(question, isWide, answer);
    }

    /** Answers whether the adopter now has the sole use of the id. */
    public void adopt(TxId id, long adopter, Answer<Boolean> answer) {
        inquire(
                Question.ofAdopter(id, adopter),
                false,
                Answer.of(outcome -> answer.accept(outcome.resolution() == Resolution.NOTHING_WRITTEN), answer::fail));
    }

    private void inquire(Question question, boolean isWide, Answer<Outcome> answer) {
        Inquiry inquiry = inquiries.computeIfAbsent(question, unused -> new Inquiry(question, isWide));
        inquiry.answers.add(answer);
        if (inquiry.answers.size() == 1) {
            atDirectory.add(inquiry);
            catalog.fence(
                    question.id(), routes.loop(), Answer.of(inquiry::onGroupsCounted, inquiry::onRefusedByDirectory));
        }
    }

    public void take(Fenced fenced) {
        rounds.require(fenced.storeSet());
        Inquiry inquiry = inquiries.get(fenced.question());
        if (inquiry != null) {
            inquiry.take(fenced);
        }
    }

    public void leaderChanged(int group) {
        for (Inquiry inquiry : pursued) {
            if (inquiry.awaited().contains(group)) {
                inquiry.ask(group);
            }
        }
    }

    public void tick() {
        long repeatMicros = Math.max(
                routes.silence().repeatMicros(),
                routes.silence().repeatMicros() * pursued.size() / MAX_REPEATS_PER_PERIOD);
        List.copyOf(pursued).forEach(inquiry -> inquiry.tick(repeatMicros));
        long nowMicros = routes.loop().nowMicros();
        askWithoutDirectory(nowMicros);
        while (!waiting.isEmpty()
                && nowMicros - waiting.element().startedAtMicros
                        >= routes.silence().patienceMicros()) {
            waiting.remove().fail(new Problem(Problem.Code.UNAVAILABLE, "too many ids are being resolved"));
        }
    }

    private void askWithoutDirectory(long nowMicros) {
        List<Inquiry> due = atDirectory.stream()
                .limit(MAX_SOUGHT_PER_TICK)
                .filter(inquiry ->
                        nowMicros - inquiry.askedAtMicros >= routes.silence().repeatMicros())
                .toList();
        for (Inquiry inquiry : due) {
            atDirectory.remove(inquiry);
            atDirectory.add(inquiry);
            inquiry.askWithoutDirectory();
        }
    }

    private void pursueMore() {
        while (pursued.size() < MAX_PURSUED && !waiting.isEmpty()) {
            Inquiry inquiry = waiting.remove();
            pursued.add(inquiry);
            inquiry.fenceGroups();
        }
    }

    private final class Inquiry {
        final List<Answer<Outcome>> answers = new ArrayList<>(1);

        private final Question question;
        private final boolean isWide;
        private final TxId id;
        private final long adopter;
        private @Nullable Findings findings;
        private long startedAtMicros;
        private long askedAtMicros;
        private boolean concluded;
        private Timer timeWait = Timer.NONE;

        Inquiry(Question question, boolean isWide) {
            this.question = question;
            this.isWide = isWide;
            this.id = question.id();
            this.adopter = question.adopter();
            askedAtMicros = routes.loop().nowMicros();
        }

        void askWithoutDirectory() {
            askedAtMicros = routes.loop().nowMicros();
            for (int group = 1; group <= catalog.highestGroup(); group++) {
                if (group == Findings.ARBITER && mayDoWithoutDirectory()) {
                    routes.send(group, new ToGroup.Fence(routes.lane(), question, isWide));
                } else {
                    routes.send(group, new ToGroup.FindCommit(routes.lane(), question));
                }
            }
        }

        /**
         * A restore could bring the id's commit. A copy of format 5 may count a group that a force has since lost. And a birth from the
         * future would shut honest ids out of every later group.
         */
        private boolean mayDoWithoutDirectory() {
            return catalog.isPastRestoring()
                    && catalog.storeSet().version() > 0
                    && id.birth() <= routes.clock().now();
        }

        void onRefusedByDirectory(Problem problem) {
            if (atDirectory.remove(this)) {
                fail(problem);
            }
        }

        void onGroupsCounted(int groupCount) {
            if (!atDirectory.remove(this)) {
                return;
            }
            boolean predatesCluster =
                    groupCount == Catalog.OF_A_REPLACED_CLUSTER || id.birth() < catalog.outcomesFrom();
            findings = new Findings(groupCount, predatesCluster);
            startedAtMicros = routes.loop().nowMicros();
            waiting.add(this);
            pursueMore();
        }

        void fenceGroups() {
            startedAtMicros = routes.loop().nowMicros();
            askAll();
            concludeIfSettled();
        }

        Set<Integer> awaited() {
            return Objects.requireNonNull(findings).awaited();
        }

        void take(Fenced fenced) {
            if (fenced.finding() == Finding.COMMITTED && atDirectory.remove(this)) {
                // One commit settles it, however many groups there are.
                findings = new Findings(fenced.group(), false);
                startedAtMicros = routes.loop().nowMicros();
                pursued.add(this);
            } else if (fenced.group() == Findings.ARBITER
                    && fenced.mostGroups() <= catalog.highestGroup()
                    && mayDoWithoutDirectory()) {
                onGroupsCounted(catalog.highestGroup());
            }
            if (!pursued.contains(this) || !Objects.requireNonNull(findings).add(fenced)) {
                return;
            }
            if (adopter != 0 && fenced.group() == ARBITER && findings.outcome() == null) {
                askAll();
            }
            concludeIfSettled();
        }

        void tick(long repeatMicros) {
            long nowMicros = routes.loop().nowMicros();
            if (nowMicros - startedAtMicros >= routes.silence().patienceMicros()) {
                fail(new Problem(
                        Problem.Code.UNAVAILABLE,
                        concluded
                                ? TimeRounds.NO_MAJORITY.text()
                                : "the outcome still depends on groups " + awaited()));
            } else if (nowMicros - askedAtMicros >= repeatMicros) {
                askAll();
            }
        }

        private void askAll() {
            askedAtMicros = routes.loop().nowMicros();
            awaited().forEach(this::ask);
        }

        /** A commit may have been found without any check of its id's birth, and a fence in the future would move the clocks. */
        void ask(int group) {
            if (!concluded && (adopter == 0 || group == ARBITER || !awaited().contains(ARBITER))) {
                routes.send(group, new ToGroup.Fence(routes.lane(), question, isWide));
            }
        }

        private void concludeIfSettled() {
            Outcome outcome = Objects.requireNonNull(findings).outcome();
            if (outcome != null && !concluded) {
                concluded = true;
                // Like a verdict, the news of a commit waits until later calls must get later times.
                timeWait = rounds.tell(TimeRounds.ANY_GROUP, outcome.time(), () -> {
                    end();
                    answers.forEach(answer -> answer.accept(outcome));
                });
            }
        }

        private void end() {
            timeWait.cancel();
            inquiries.remove(question);
            pursued.remove(this);
            pursueMore();
        }

        void fail(Problem problem) {
            end();
            answers.forEach(answer -> answer.fail(problem));
        }
    }
}
