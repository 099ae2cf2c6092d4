package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Survey;
import dev.hawser.server.directory.copy.Heartbeats;
import dev.hawser.server.directory.group.Deletions;
import dev.hawser.server.directory.group.DirectoryClient;
import dev.hawser.server.gateway.Gateway;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.KeepingUp;
import dev.hawser.server.placement.RoundTrips;
import dev.hawser.server.placement.SlowLeaders;
import dev.hawser.server.placement.Splitter;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Hands each message for the server as a whole to the part that deals with it, on the control loop. */
record ServerMailbox(
        Loop loop,
        Paths paths,
        Courier courier,
        SlowLeaders slowLeaders,

        KeepingUp keepingUp,
        RoundTrips roundTrips,
        Heartbeats heartbeats,
        DirectoryClient client,
        Deletions deletions,
        Survey survey,
        Witnesses witnesses,
        HeldRevocations revocations,
        KeyExchange keyExchange,
        IntConsumer onDirectoryLost,
        Timekeeper timekeeper,
        StoreChanges storeChanges,
        @Nullable Splitter splitter,
        @Nullable Gateway gateway)
        implements Courier.Handler<ToServer> {

    @Override
    public void handle(int from, ToServer message) {
        if (message instanceof ToServer.AskTime ask) {
            timekeeper.onAskTime(from, ask);
        } else if (message instanceof ToServer.AskTimeVia ask) {
            timekeeper.onAskTimeVia(ask);
        } else if (message instanceof ToServer.PassTimeKept pass) {
            timekeeper.passBack(pass);
        } else if (message instanceof ToServer.HighestTime highest) {
            timekeeper.take(highest);
            storeChanges.take(highest);
        } else if (message instanceof ToServer.AskShowTime ask) {
            timekeeper.onAskShowTime(from, ask);
        } else if (message instanceof ToServer.TimeShown shown) {
            timekeeper.onTimeShown(from, shown);
        } else if (message instanceof ToServer.Leading leading) {
            if (!heartbeats.isSuspect(from, leading.group())) {
                paths.leaders().onLeading(leading.group(), from, leading.term(), leading.settled());
                paths.leaders().group(leading.group()).onApplied(leading.index());
                paths.leaders().group(leading.group()).onKeepers(leading.lacksKeepers());
                slowLeaders.heard(from, leading);
                witnesses.seenCommits().onLeading(from, leading);
            }
        } else if (message instanceof ToServer.OtherHistory other) {
            heartbeats.onOtherHistory(from, other);

        } else if (message instanceof ToServer.AskCommitted ask) {
            keepingUp.onAsk(from, ask);
        } else if (message instanceof ToServer.AskFollower ask) {
            keepingUp.onAsk(from, ask);
        } else if (message instanceof ToServer.Committed committed) {
            keepingUp.onAnswer(committed);
        } else if (message instanceof ToServer.Alive alive) {
            heartbeats.onAlive(from, alive);
        } else if (message instanceof ToServer.AskOpened) {
            if (gateway != null) {
                var unused = gateway.sampleOpenedTogether()
                        .thenAcceptAsync(
                                sample -> courier.send(Mailbox.ofServer(from), new ToServer.Opened(sample)), loop);
            }
        } else if (message instanceof ToServer.Opened opened) {
            if (splitter != null) {
                splitter.onOpened(from, opened);
            }
        } else if (message instanceof ToServer.OthersAlive news) {
            heartbeats.onOthersAlive(from, news);
        } else if (message instanceof ToServer.Watching) {
            heartbeats.onWatching(from);
        } else if (message instanceof ToServer.HistoryFull) {
            paths.liveness().onHistoryFull();
        } else if (message instanceof ToServer.Ping ping) {
            roundTrips.onPing(from, ping);
        } else if (message instanceof ToServer.Pong pong) {
            roundTrips.onPong(from, pong);
        } else if (message instanceof ToServer.AskSilences ask) {
            courier.send(
                    new Mailbox(from, Mailbox.Kind.GROUP, ask.group()),
                    paths.leaseHolders().answer(ask));
        } else if (message instanceof ToServer.Gaps gaps) {
            paths.onGaps(from, gaps);
        } else if (message instanceof ToServer.Flushed flushed) {
            witnesses.onFlushed(from, flushed);
        } else if (message instanceof ToServer.AskRemembered ask) {
            witnesses.onAsk(from, ask);
        } else if (message instanceof ToServer.Remembered remembered) {
            witnesses.onRemembered(from, remembered);
        } else if (message instanceof ToServer.DirectoryLost) {
            onDirectoryLost.accept(from);
        } else if (message instanceof ToServer.Kept kept) {
            witnesses.seenCommits().onKept(kept);
        } else if (message instanceof ToServer.Forward forward) {
            paths.onForward(from, forward);
        } else if (message instanceof ToServer.Forwarding forwarding) {
            paths.onForwarding(forwarding);
        } else if (message instanceof ToServer.AskDirectory ask) {
            heartbeats.onAskDirectory(from, ask);
        } else if (message instanceof ToServer.DirectoryUpdate update) {
            heartbeats.onUpdate(from, update);
        } else if (message instanceof ToServer.DirectoryComing) {
            heartbeats.onDirectoryComing(from);
        } else if (message instanceof ToServer.Decided decided) {
            client.onDecided(from, decided);
        } else if (message instanceof ToServer.Chronicled chronicled) {
            client.onChronicled(chronicled);
        } else if (message instanceof ToServer.Dropped dropped) {
            deletions.onDropped(dropped.share());
        } else if (message instanceof ToServer.Agreed agreed) {
            deletions.onAgreed(agreed.request());
        } else if (message instanceof ToServer.Revoked revoked) {
            revocations.onRevoked(revoked);
        } else if (message instanceof ToServer.AskKeys ask) {
            keyExchange.onAsk(from, ask);
        } else if (message instanceof ToServer.Keys keys) {
            keyExchange.onKeys(from, keys);
        } else if (message instanceof ToServer.AskReport ask) {
            survey.onAskReport(from, ask);
        } else if (message instanceof ToServer.Report report) {
            survey.onReport(from, report);
        }
    }
}
