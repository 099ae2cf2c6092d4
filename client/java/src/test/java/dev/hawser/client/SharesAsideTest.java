package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.ShareNotOpenException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Snapshot;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shares leave the view only so that others can go on. */
class SharesAsideTest extends ClientStory {
    @Test
    void theLastSharesStayInTheViewUntilAnOpenHasBroughtAnother() {
        gateway.unavailable = List.of(YARD, BERTH);
        loop.passMillis(2_000);
        client.openAsync(List.of("gate"));
        loop.passMillis(300);
        assertThat(gateway.takeAll(ToGateway.SetAside.class)).isNotEmpty();

        gateway.send(end(200));
        assertThat(client.snapshot().shares()).containsExactly("yard", "berth");
        assertThat(client.snapshot().time()).isEqualTo(100);

        gateway.send(
                new ToProcess.Opened(
                        gateway.takeAll(ToGateway.Open.class).get(0).request(), List.of(3)),
                end(201));
        assertThat(client.snapshot().shares()).containsExactly("gate");
    }

    @Test
    void theyAlsoStayIfThatOpenStillWaitsForOneOfThem() {
        gateway.unavailable = List.of(YARD, BERTH);
        loop.passMillis(2_000);
        client.openAsync(List.of("gate", "yard"));
        loop.passMillis(300);

        gateway.send(
                new ToProcess.Opened(
                        gateway.takeAll(ToGateway.Open.class).get(0).request(), List.of(3)),
                end(200));

        assertThat(client.snapshot().shares()).containsExactly("yard", "berth");
    }

    @Test
    void aLostShareThatTheHelloHadNoRoomForDoesNotStopTheOthers() {
        token = "x".repeat(15_997);
        loop.passMillis(6_000);
        gateway.unavailable = List.of(BERTH);
        assertThat(reconnect().shares()).containsExactly(YARD);

        gateway.send(
                end(150),
                new ToProcess.Failed(gateway.take(ToGateway.Reopen.class).request(), problem(Problem.Code.UNAVAILABLE)),
                end(200));

        assertThat(client.snapshot().time()).isEqualTo(200);
        assertThat(client.snapshot().unavailableShares()).containsExactly("berth");
        rewriteSlot("!");
        submitted();

        gateway.unavailable = List.of();
        loop.passMillis(300);
        ToGateway.Reopen reopen = gateway.take(ToGateway.Reopen.class);
        assertThat(reopen).isEqualTo(new ToGateway.Reopen(reopen.request(), List.of(BERTH), List.of(100L)));
        gateway.send(new ToProcess.Opened(reopen.request(), List.of(BERTH)), end(300));
        assertThat(read(client.snapshot(), "berth", "slot")).isEqualTo("empty");
    }

    @Test
    void aLiveQueryLearnsThatAnUnavailableShareWasClosed() {
        List<String> shown = watchTheBerthWhileItIsAside();

        berth.close();
        loop.settle();
        gateway.send(end(201));

        assertThat(shown).containsExactly("empty", "unavailable", "not open");
    }

    @Test
    void andThatOneWasDeleted() {
        List<String> shown = watchTheBerthWhileItIsAside();

        gateway.send(new ToProcess.Deleted(List.of(BERTH), 0));

        assertThat(shown).containsExactly("empty", "unavailable", "not open");
    }

    private List<String> watchTheBerthWhileItIsAside() {
        List<String> shown = new ArrayList<>();
        client.liveQuery(loop, SharesAsideTest::slotOfTheBerth, shown::add);
        gateway.unavailable = List.of(BERTH);
        loop.passMillis(2_000);
        gateway.send(end(200));
        assertThat(shown).containsExactly("empty", "unavailable");
        return shown;
    }

    private static String slotOfTheBerth(Snapshot snapshot) {
        try {
            return read(snapshot, "berth", "slot");
        } catch (ShareUnavailableException unavailable) {
            return "unavailable";
        } catch (ShareNotOpenException closed) {
            return "not open";
        }
    }

    @Test
    void aCallOnSuchAShareIsSentOnlyOnceTheSessionHasItAgain() {
        gateway.unavailable = List.of(YARD, BERTH);
        loop.passMillis(2_000);
        client.openAsync(List.of("gate"));
        loop.passMillis(300);
        gateway.send(end(200));
        gateway.unavailable = List.of();
        loop.passMillis(300);

        client.runAsync(tx -> write(tx, "yard", "a", "x"));
        assertNothingSubmitted();

        gateway.send(
                new ToProcess.Opened(gateway.take(ToGateway.Reopen.class).request(), List.of(YARD, BERTH)), end(300));
        submitted();
    }
}
