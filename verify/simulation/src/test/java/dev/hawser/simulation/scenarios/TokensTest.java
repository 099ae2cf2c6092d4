package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Every kind of message that a process can send, against a token that is narrow, expired or withdrawn. */
class TokensTest {
    private static final String SHARE = "share0";
    private static final long CLERK = 5;
    private static final long ADMIN = 6;
    private static final List<Grant> ALL_RIGHTS = List.of(new Grant(Right.ADMIN, "*"));
    private static final int ANSWER_MILLIS = 30;

    /** Stands for a message that concerns only its own session, and what that has been granted already. */
    private static final Predicate<Visit> NEEDS_NO_RIGHT = TokensTest::never;

    private static final Predicate<Visit> FORBIDDEN = failsWith(Code.FORBIDDEN);

    private final Scenario story = new Scenario(1, 1, 1);
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final List<Message> passedOn = new ArrayList<>();
    private final Dialer dialer;
    private final int share;
    private final long consumer;
    private final long time;
    private Identity bearer = new Identity("admin", ADMIN, Identity.FOREVER, ALL_RIGHTS);
    private boolean isWithdrawn;

    record Box(String number) {}

    private record Row(ToGateway request, Predicate<Visit> isWithheld) {}

    TokensTest() {
        gateway.kill();
        gateway.secure((token, answer) -> answer.accept(bearer));
        gateway.start();
        story.cluster.awaitReady();
        SimulatedClient office =
                story.cluster.connect(story.cluster.newClient(0, List.of(story.gateway())), List.of(SHARE));
        var index = new IndexDefinition("numbers", SHARE, "slots", "number", false);
        story.await(office.hawser().adminAsync("create-index", Json.write(index)));
        story.await(office.hawser()
                .runAsync(tx -> office.share(SHARE).map("slots", Box.class).put(tx, "a", new Box("7"))));
        office.hawser().fillAs(7);
        story.await(office.hawser().createAsync(List.of("half-filled")));
        story.cluster.meshes().tap((from, to, parcel) -> {
            if (from == gateway.id()) {
                passedOn.addAll(Wiretap.unpack(to, parcel));
            }
            return true;
        });
        var process = new SimulatedProcess(story.cluster.timeline(), new Dice(1), "visitor", 1);
        dialer = story.cluster.links().dialer(process, process.newLoop("main", 40));
        share = Objects.requireNonNull(gateway.catalog().share(SHARE)).id();
        ToProcess.Consumers created = new Visit()
                .ask(new ToGateway.OpenFeed(1, "billing", SHARE, true))
                .heard(ToProcess.Consumers.class)
                .get(0);
        consumer = created.consumers().get(0).serial();
        time = created.time();
    }

    /** Each request is about the admin's share, consumer or id, if it can be. */
    private List<Row> table() {
        var own = new TxId(bearer.owner(), 7, time);
        var admins = new TxId(ADMIN, 9, time);
        Key key = Key.of("k");
        var write = new Part(share, List.of(), List.of(), List.of(new Change.Add(key, 1)));
        var status = new ToGateway.Admin(1, "status", "{}");
        return List.of(
                new Row(hello(List.of(share)), FORBIDDEN),
                new Row(new ToGateway.Open(1, List.of(SHARE), false), FORBIDDEN),
                new Row(new ToGateway.Reopen(1, List.of(share), List.of(0L)), FORBIDDEN),
                new Row(new ToGateway.Locate(1, SHARE), FORBIDDEN),
                new Row(new ToGateway.Keep(1, List.of(SHARE)), FORBIDDEN),
                new Row(new ToGateway.EndFilling(1, List.of(share)), FORBIDDEN),
                new Row(new ToGateway.SetFiller(1, List.of(share), -1), FORBIDDEN),
                new Row(
                        new ToGateway.ListClosed(1),
                        isEmpty(ToProcess.ClosedShares.class, ToProcess.ClosedShares::shares)),
                new Row(new ToGateway.Delete(1, share), FORBIDDEN),
                new Row(
                        new ToGateway.Fetch(1, SHARE, ToGateway.Fetch.ANY_GENERATION, 0, true, Selection.of(key)),
                        FORBIDDEN),
                new Row(
                        new ToGateway.Submit(new Attempt(own, 1, 0, time, 0, List.of(write))),
                        failsWith(Code.NO_SUCH_SHARE)),
                new Row(new ToGateway.Adopt(1, admins, 3), FORBIDDEN),
                new Row(new ToGateway.Resolve(1, admins), FORBIDDEN),
                new Row(status, FORBIDDEN),
                new Row(new ToGateway.Confirm(new Ticket(1, 1, time).encode(), status), FORBIDDEN),
                new Row(new ToGateway.OpenFeed(1, "audit", SHARE, true), FORBIDDEN),
                new Row(new ToGateway.ResumeFeed(1, "billing", SHARE), FORBIDDEN),
                new Row(new ToGateway.CreateFeed(1, "audit", SHARE, true, ConsumerEntry.LEAST_DRAWN_SERIAL), FORBIDDEN),
                new Row(new ToGateway.ReadFeed(1, SHARE, HistoryPosition.START, 1_000), FORBIDDEN),
                new Row(new ToGateway.AskPresent(1, SHARE, 0), FORBIDDEN),
                new Row(new ToGateway.KeepPosition(1, "billing", consumer, HistoryPosition.after(time)), FORBIDDEN),
                new Row(
                        new ToGateway.ListConsumers(1),
                        isEmpty(ToProcess.Consumers.class, ToProcess.Consumers::consumers)),
                new Row(
                        new ToGateway.RestoreConsumer(
                                1, 5, new ConsumerEntry("billing", 0, "*", 0, "", HistoryPosition.START)),
                        FORBIDDEN),
                new Row(new ToGateway.RemoveConsumer(1, "billing", consumer), FORBIDDEN),
                new Row(
                        new ToGateway.ListShares(1, ""),
                        isEmpty(ToProcess.ShareNames.class, ToProcess.ShareNames::names)),
                new Row(
                        new ToGateway.Find(1, "numbers", Slice.of(Values.ofString("7"))),
                        isEmpty(ToProcess.Hits.class, ToProcess.Hits::hits)),
                new Row(new ToGateway.KeepLease(SHARE, 1, true), isNotPassedOn(ToGroup.KeepLease.class)),
                new Row(
                        new ToGateway.AskTurn(
                                own, 1, 0, 1_000, 0, 1_000, "", List.of(new Claim(share, key, Claim.Mode.WRITE))),
                        isNotPassedOn(ToGroup.QueueForTurn.class)),
                new Row(new ToGateway.FindTime(1, 0), NEEDS_NO_RIGHT),
                new Row(new ToGateway.FindEnd(1, 0), NEEDS_NO_RIGHT),
                new Row(new ToGateway.AskTurnIfDenied(own, 1, 1_000, 1_000), NEEDS_NO_RIGHT),
                new Row(new ToGateway.EndTurn(admins), NEEDS_NO_RIGHT),
                new Row(new ToGateway.TimeLeft(admins, 1, 1), NEEDS_NO_RIGHT),
                new Row(new ToGateway.KeepUp(0), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Waited(admins, 1), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Acknowledge(own, new Acknowledgement.HeardThrough(time)), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Narrow(SHARE, List.of(KeyRange.ORDINARY)), NEEDS_NO_RIGHT),
                new Row(new ToGateway.AskForms(List.of()), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Close(share), NEEDS_NO_RIGHT),
                new Row(new ToGateway.SetAside(List.of(share)), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Have(time), NEEDS_NO_RIGHT),
                new Row(new ToGateway.AskExcerpt(0), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Hurry(time), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Bookmarks(List.of()), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Probe(1), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Receipt(0), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Overloaded(), NEEDS_NO_RIGHT),
                new Row(new ToGateway.MayFallSilent(1), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Busy(), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Renew("token"), NEEDS_NO_RIGHT),
                new Row(new ToGateway.MayMove(List.of()), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Stay(), NEEDS_NO_RIGHT),
                new Row(new ToGateway.Leave(), NEEDS_NO_RIGHT));
    }

    @Test
    void everyKindOfMessageHasARow() {
        assertThat(table())
                .<Class<?>>extracting(row -> row.request().getClass())
                .containsExactlyInAnyOrder(ToGateway.class.getPermittedSubclasses());
    }

    @Test
    void nothingIsWithheldFromAnAdmin() {
        assertThat(table()).noneMatch(row -> row.isWithheld().test(new Visit().ask(row.request())));
    }

    @Test
    void aNarrowTokenGetsNothingOfAnothersAndChangesNothing() {
        bearer = new Identity("clerk", CLERK, Identity.FOREVER, List.of(new Grant(Right.ADMIN, "clerks/*")));

        assertThat(table()).allSatisfy(row -> {
            Visit visit = new Visit().ask(row.request());

            assertThat(row.isWithheld().equals(NEEDS_NO_RIGHT)
                            || row.isWithheld().test(visit))
                    .as("%s", visit.heard)
                    .isTrue();
            assertThat(visit.heard(ToProcess.FramePart.class)).isEmpty();
            assertThat(visit.heard(ToProcess.Excerpt.class))
                    .allMatch(excerpt -> excerpt.runs().isEmpty());
        });
    }

    @Test
    void anExpiredTokenGetsOnlyAGoodbye() {
        bearer = new Identity("admin", ADMIN, Micros.ofMillis(2 * ANSWER_MILLIS), ALL_RIGHTS);

        assertThat(table()).allSatisfy(row -> assertIsDismissedAfter(() -> story.passMillis(2 * ANSWER_MILLIS), row));
    }

    /** A revocation and the withdrawal of a key both come to this. */
    @Test
    void aWithdrawnTokenGetsOnlyAGoodbye() {
        var revoked = new Problem(Code.UNAUTHENTICATED, "the token has been revoked");
        bearer =
                new Identity("admin", ADMIN, Identity.FOREVER, ALL_RIGHTS, revocations -> isWithdrawn ? revoked : null);

        assertThat(table()).allSatisfy(row -> {
            isWithdrawn = false;
            assertIsDismissedAfter(() -> isWithdrawn = true, row);
        });
        assertThat(new Visit().send(hello(List.of())).problems()).containsExactly(Code.UNAUTHENTICATED);
    }

    private void assertIsDismissedAfter(Runnable lapse, Row row) {
        Visit visit = new Visit().send(hello(List.of()));
        assertThat(visit.heard(ToProcess.Welcome.class)).hasSize(1);
        visit.heard.clear();
        lapse.run();

        visit.send(row.request());

        assertThat(visit.heard)
                .filteredOn(message -> !(message instanceof ToProcess.FrameEnd))
                .hasSize(1);
        assertThat(visit.problems()).containsExactly(Code.UNAUTHENTICATED);
        assertThat(passedOn)
                .noneMatch(message -> message instanceof ToGroup.Validate
                        || message instanceof ToGroup.KeepLease
                        || message instanceof ToGroup.Fence);
    }

    private static boolean never(Visit unused) {
        return false;
    }

    private static Predicate<Visit> failsWith(Code code) {
        return visit -> visit.problems().contains(code);
    }

    private static <M extends ToProcess> Predicate<Visit> isEmpty(Class<M> reply, Function<M, List<?>> contents) {
        return visit -> contents.apply(visit.heard(reply).get(0)).isEmpty();
    }

    private Predicate<Visit> isNotPassedOn(Class<? extends ToGroup> kind) {
        return visit -> passedOn.stream().noneMatch(kind::isInstance);
    }

    private static ToGateway hello(List<Integer> shares) {
        return new ToGateway.Hello(ToGateway.VERSION, 0, "token", 0, shares);
    }

    /** One link to the secured gateway. */
    private final class Visit implements Link.Listener {
        final List<Message> heard = new ArrayList<>();
        private final Link link = dialer.dial(gateway.member().address(), this);

        Visit ask(ToGateway request) {
            return (request instanceof ToGateway.Hello ? this : send(hello(List.of()))).send(request);
        }

        Visit send(ToGateway message) {
            passedOn.clear();
            link.send(message.encode());
            story.passMillis(ANSWER_MILLIS);
            return this;
        }

        <M> List<M> heard(Class<M> kind) {
            return heard.stream().filter(kind::isInstance).map(kind::cast).toList();
        }

        List<Code> problems() {
            List<Code> codes = new ArrayList<>();
            heard(ToProcess.Failed.class)
                    .forEach(failed -> codes.add(failed.problem().code()));
            heard(ToProcess.Refused.class)
                    .forEach(refused -> codes.add(refused.problem().code()));
            heard(ToProcess.Goodbye.class)
                    .forEach(goodbye -> codes.add(goodbye.problem().code()));
            return codes;
        }

        @Override
        public void onMessage(byte[] packet) {
            heard.addAll(Wiretap.unpack(false, packet));
        }

        @Override
        public void onDrained() {}

        @Override
        public void onClosed(String reason) {}
    }
}
