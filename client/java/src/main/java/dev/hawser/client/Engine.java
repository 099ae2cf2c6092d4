package dev.hawser.client;

import dev.hawser.ConnectionState;
import dev.hawser.RefusalReason;
import dev.hawser.client.connection.Connection;
import dev.hawser.client.connection.Moment;
import dev.hawser.client.connection.Problems;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.client.shortcut.Shortcuts;
import dev.hawser.client.threads.Completions;
import dev.hawser.client.threads.GuardedLoop;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.threads.ListenerFailures;
import dev.hawser.client.threads.Wakeups;
import dev.hawser.client.transaction.Bodies;
import dev.hawser.client.transaction.Calls;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.client.view.Intake;
import dev.hawser.client.view.Openings;
import dev.hawser.client.view.Outages;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import dev.hawser.client.view.Views;
import dev.hawser.client.watch.Watchers;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the parts of a client together on one loop, and passes on to each what concerns it. */
final class Engine implements Connection.Listener, Views.Listener, Shortcuts.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

    final Connection connection;
    final Inbox inbox;
    final Completions completions;
    final Views views;
    final Watchers watchers;
    final TransactionIds ids = new TransactionIds();
    final Bodies bodies;
    final Questions questions;
    final Fetcher fetcher;
    final Leases leases;
    final CompletableFuture<@Nullable Void> connected = new CompletableFuture<>();
    final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();

    /** Is pending while a closed client's link stays, for the ends of its leases. */
    CompletableFuture<@Nullable Void> farewell = CompletableFuture.completedFuture(null);

    private final GuardedLoop loop;
    private final Wakeups wakeups;
    private final Intake intake;
    private final Shortcuts shortcuts;
    private final Requests requests;
    private final Openings openings;
    private final Outages outages;
    private final Calls calls;

    Engine(ClientSettings given, Loop sharedLoop, Dialer sharedDialer, BooleanSupplier mayBlock) {
        loop = new GuardedLoop(sharedLoop, this::shutDown);
        Dialer dialer = loop.guard(sharedDialer);
        ClientSettings settings = given.withExecutors(loop::guard);
        connection = new Connection(settings, loop, dialer, this);
        inbox = new Inbox(loop, this::flush);
        completions = new Completions(loop, settings.executor());
        wakeups = new Wakeups(loop);
        views = new Views(loop, connection, inbox, settings.foldExecutor(), this);
        intake = new Intake(views, connection, this::isOpening);
        shortcuts = new Shortcuts(settings.takesShortcuts(), loop, dialer, connection, intake, this);
        watchers = new Watchers(inbox, views::isDroppingRanges);
        requests = new Requests(loop, connection);
        openings = new Openings(loop, requests, views, intake::tellMainSession, connection, watchers::haveAnyOfChanges);
        outages =
                new Outages(loop, connection, views, openings, settings.tuning().staleViewMicros());
        questions = new Questions(settings, loop, inbox, connection, requests, openings, views);
        leases = new Leases(loop, inbox, connection::send, questions.fetchSender(0), ids::newToken);
        fetcher = new Fetcher(questions::fetchSender, mayBlock);
        calls = new Calls(settings.tuning(), loop, connection, shortcuts, views, ids, requests, fetcher, completions);
        bodies = new Bodies(settings, loop, inbox, completions, wakeups, views, ids, calls);
    }

    private void flush() {
        shortcuts.flush();
        connection.flush();
    }

    void close(Problem why) {
        if (connection.state() == ConnectionState.CLOSED) {
            return;
        }
        List<ToGateway> endsOfLeases = leases.closeAll();
        ids.lastAcknowledgement().ifPresent(connection::send);
        if (endsOfLeases.isEmpty()) {
            connection.close(why);
        } else {
            farewell = connection.closeSaying(endsOfLeases, why);
        }
        shortcuts.closeAll();
        inbox.close();
        calls.close();
        wakeups.wakeAll();
        questions.close();
        completions.flush();
        connected.completeExceptionally(Problems.toException(why));
        closed.complete(null);
    }

    int commitLimit() {
        return calls.commitLimit();
    }

    /** Hears, on what was the loop's thread, that no task will run again. */
    void onLoopDied(Throwable cause) {
        loop.fail(cause);
        loop.shutDownIfFailed();
    }

    /** Closes a client whose parts may each have been left half way, so it asks as little of them as it can. It may be repeated. */
    private void shutDown(Throwable cause) {
        var why = new Problem(
                Problem.Code.UNAVAILABLE,
                "The connection has closed itself, as its copies cannot be trusted after " + cause
                        + ". Connect again.");
        connection.markClosed(why);
        watchers.endChanges();
        inbox.closeAfterFailure();
        bodies.endAll();
        wakeups.wakeAll();
        questions.close();
        completions.flush();
        connected.completeExceptionally(Problems.toException(why));
        ListenerFailures.report(why.text(), cause);
        try {
            connection.close(why);
            shortcuts.closeAll();
        } catch (RuntimeException | Error alsoFailed) {
            // The gateway ends a session that has fallen silent.
        }
        farewell.complete(null);
        closed.complete(null);
    }

    @Override
    public ToGateway.Hello hello(long cluster, String token) {
        return views.hello(cluster, token);
    }

    @Override
    public ToGateway.Hello helloAhead(long cluster, String token) {
        ToGateway.Hello withShares =
                intake.secondHello(cluster, token, intake.wantedShares(), ToGateway.Hello.Role.PRELOADING);
        return withShares != null ? withShares : new ToGateway.Hello(ToGateway.VERSION, cluster, token, 0, List.of());
    }

    @Override
    public ToGateway.@Nullable Hello helloOfSuccessor(long cluster, String token) {
        return intake.successorsHello(cluster, token);
    }

    @Override
    public boolean canHandOverTo(ToGateway.Hello successors) {
        return intake.canHandOverTo(successors);
    }

    @Override
    public void onSuccessor(ToGateway.Hello hello) {
        intake.onSuccessor(hello);
    }

    @Override
    public boolean holdsNothing() {
        return views.holdsNothing();
    }

    @Override
    public boolean awaitsUrgentAnswer() {
        return calls.awaitsUrgentAnswer();
    }

    @Override
    public void onWelcome(ToProcess.Welcome welcome) {
        calls.onCommitLimit(welcome.commitLimit());
        ids.onLoggedTime(welcome.time());
        ids.onWelcome(welcome.owner(), loop.random(), Moment.now(loop));
        views.onWelcome();
        // The gateway can speak for a lease during an upload only if it has heard of it before.
        leases.onWelcome();
        requests.onWelcome();
        openings.onWelcome();
        outages.onWelcome();
        calls.onWelcome();
        connected.complete(null);
    }

    @Override
    public void onMessage(ToProcess message) {
        if (message instanceof ToProcess.FramePart part) {
            openings.onDownloading();
            intake.onMainSection(part.section());
        } else if (message instanceof ToProcess.Fragment) {
            openings.onDownloading();
        } else if (message instanceof ToProcess.Progress progress) {
            openings.onProgress(progress);
        } else if (message instanceof ToProcess.FrameEnd end) {
            openings.onDownloaded();
            intake.onMainFrameEnd(end);
            shortcuts.onView();
        } else if (message instanceof ToProcess.Forms forms) {
            views.onForms(forms);
        } else if (message instanceof ToProcess.FormUse use) {
            views.onFormUse(use);
        } else if (message instanceof ToProcess.Groups groups) {
            views.onGroups(groups);
        } else if (message instanceof ToProcess.Moved moved) {
            views.onMoved(moved);
        } else if (message instanceof ToProcess.Excerpt excerpt) {
            shortcuts.onExcerpt(excerpt);
        } else if (message instanceof ToProcess.Committed committed) {
            outages.onServed();
            calls.onCommitted(committed);
        } else if (message instanceof ToProcess.TurnGranted granted) {
            shortcuts.dropEarlyGrant(granted.id());
            calls.onTurnGranted(granted);
        } else if (message instanceof ToProcess.TurnGrantedAt early) {
            shortcuts.onEarlyGrant(early);
        } else if (message instanceof ToProcess.TurnIsNext next) {
            shortcuts.onTurnIsNext(next);
        } else if (message instanceof ToProcess.Denied denied) {
            calls.onDenied(denied);
        } else if (message instanceof ToProcess.Refused refused) {
            calls.onRefused(refused);
        } else if (message instanceof ToProcess.HoldBack) {
            calls.onHoldBack();
        } else if (message instanceof ToProcess.Switched switched) {
            connection.onSwitched(switched.version());
        } else if (message instanceof ToProcess.CommitLimit limit) {
            calls.onCommitLimit(limit.bytes());
        } else if (message instanceof ToProcess.Queues news) {
            shortcuts.queues.take(news);
        } else if (message instanceof ToProcess.HotKey hint) {
            shortcuts.onHint(hint);
        } else if (message instanceof ToProcess.Pulse pulse) {
            ids.onPulse(pulse.time(), connection.probes().sentAt(pulse.probe()));
            outages.onPulse(pulse);
            calls.onPulse();
        } else if (message instanceof ToProcess.Opened opened) {
            intake.onOpened();
            requests.onReply(opened.request(), opened);
        } else if (message instanceof ToProcess.ShareNames names) {
            requests.onReply(names.request(), names);
        } else if (message instanceof ToProcess.ClosedShares closed) {
            requests.onReply(closed.request(), closed);
        } else if (message instanceof ToProcess.Deleted deleted) {
            views.onDeleted(deleted.shares(), deleted.through());
        } else if (message instanceof ToProcess.Consumers consumers) {
            requests.onReply(consumers.request(), consumers);
        } else if (message instanceof ToProcess.Present present) {
            requests.onReply(present.request(), present);
        } else if (message instanceof ToProcess.TimeFound found) {
            requests.onReply(found.request(), found);
        } else if (message instanceof ToProcess.FeedPage page) {
            requests.onReply(page.request(), page);
        } else if (message instanceof ToProcess.NotRetained lost) {
            requests.onReply(lost.request(), lost);
        } else if (message instanceof ToProcess.Fetched fetched) {
            if (calls.count() > 0) {
                outages.onServed();
            }
            requests.onReply(fetched.request(), fetched);
        } else if (message instanceof ToProcess.Hits hits) {
            requests.onReply(hits.request(), hits);
        } else if (message instanceof ToProcess.Located located) {
            requests.onReply(located.request(), located);
        } else if (message instanceof ToProcess.Ticket ticket) {
            requests.onTicket(ticket);
        } else if (message instanceof ToProcess.Done done) {
            requests.onReply(done.request(), done);
        } else if (message instanceof ToProcess.Resolved resolved) {
            requests.onReply(resolved.request(), resolved);
        } else if (message instanceof ToProcess.Adopted adopted) {
            requests.onReply(adopted.request(), adopted);
        } else if (message instanceof ToProcess.AdminReply reply) {
            requests.onReply(reply.request(), reply);
        } else if (message instanceof ToProcess.Failed failed) {
            requests.onFailed(failed);
        }
    }

    @Override
    public void onTick() {
        watchers.onTick();
        views.onTick();
        connection.onHotKeys(shortcuts.knowsHotKeys());
        leases.onTick();
        bodies.onTick();
    }

    @Override
    public void onDrained() {
        calls.onDrained();
    }

    @Override
    public void onMovingAsAsked() {
        openings.onMovingAsAsked();
    }

    @Override
    public void onSessionLost() {
        shortcuts.closeAll();
        openings.onDownloadLost(connection.wasSentAway());
        intake.onSessionLost();
    }

    @Override
    public void onNewLeader(int group) {
        shortcuts.onNewLeader(share -> views.isInGroup(share, group));
    }

    private boolean isOpening() {
        return openings.isAsking();
    }

    @Override
    public void onRefusedByShortcut(ToProcess.Refused refused) {
        calls.onRefusedByShortcut(refused);
    }

    @Override
    public void onShortcutLost(TxId id) {
        calls.onShortcutLost(id);
    }

    @Override
    public void onRejected(Problem problem) {
        if (problem.code() == Problem.Code.WRONG_CLUSTER) {
            LOG.error("This connection is closed for good, as its copies are of another cluster. {}", problem.text());
            close(problem);
        } else if (problem.code() == Problem.Code.MALFORMED) {
            LOG.warn("{}", problem.text());
            requests.failIf(
                    request -> request instanceof ToGateway.Resolve resolve && ids.liesFarAhead(resolve.id()), problem);
        } else if (Problems.toRefusal(problem) == RefusalReason.DENIED
                || problem.code() == Problem.Code.WRONG_VERSION) {
            // Once it has worked, a new token or another gateway may yet make it work again.
            if (!connected.completeExceptionally(Problems.toException(problem))) {
                LOG.warn("{}", problem.text());
            }
        }
    }

    @Override
    public void onState(ConnectionState state) {
        watchers.onState(state);
    }

    @Override
    public void onView(View view, @Nullable Trail trail) {
        ids.onLoggedTime(view.time());
        calls.onView(view, trail != null);
        if (trail != null) {
            watchers.onView(view, trail);
        }
        openings.onView(trail != null);
    }

    @Override
    public void onHeldBack() {
        calls.onViewHeldBack();
    }

    @Override
    public void onShareClosed() {
        openings.advance();
        calls.onView(views.latest(), true);
    }

    @Override
    public void onSharesDeleted(boolean mayLackCommits) {
        watchers.onSharesDeleted(views.latest(), mayLackCommits);
        onShareClosed();
    }
}
