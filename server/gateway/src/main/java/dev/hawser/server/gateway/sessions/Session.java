package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.NextWrite;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.Credential;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.gateway.commits.Committer;
import dev.hawser.server.gateway.frames.FormQuestions;
import dev.hawser.server.gateway.frames.FrameStream;
import dev.hawser.server.gateway.history.FeedRequests;
import dev.hawser.server.gateway.lane.Bookmarks;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Outlet;
import dev.hawser.server.gateway.lane.UsedShare;
import dev.hawser.server.gateway.lookup.Fetches;
import dev.hawser.server.gateway.lookup.UnopenedWrites;
import dev.hawser.server.gateway.turns.TurnIfDenied;
import dev.hawser.server.gateway.turns.TurnTaker;
import dev.hawser.server.peers.ToLane;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process that has been welcomed. It hands each of its messages to the part of the lane that deals with it. */
final class Session implements Caller, Fetches.Reader {
    private static final int SHARES_PER_ITEM = 8;

    /** A process that dies after announcing a silence keeps its session for so long. */
    private static final long LONGEST_ANNOUNCED_SILENCE_MICROS = Micros.ofSeconds(600);

    private final Services services;
    private final Outlet outlet;
    private final String address;
    private final Consumer<Problem> dismiss;
    private final Runnable tellOfSwitch;
    private final Bookmarks bookmarks;
    private final UnopenedWrites unopenedWrites;
    private final FrameStream frames;
    private final Committer committer;
    private final TurnTaker turnTaker;
    private final RoomForShares room;
    private final Narrowings narrowings;
    private final FormQuestions formQuestions;
    private final LeaseWords leaseWords;
    private final Requests requests;
    private final Origins.OfSession origins;
    private final Referrals.OfSession referrals;
    private final Rates.OfSession rates;
    private final boolean operators;
    private final boolean shortcut;
    private Identity identity;
    private long identifiedAtMicros;
    private long pulsedAtMicros;
    private long lastProbe;
    private long probedAtMicros;
    private boolean holdsPulse;
    private long overloadedUntilMicros = Long.MIN_VALUE;
    private long announcedSilenceMicros;
    private long promptAgainAtMicros = Long.MIN_VALUE;
    private boolean lacksShares;
    private List<String> outOfTouchTold = List.of();
    private boolean renewing;
    private @Nullable String nextToken;
    private boolean hasNotice;
    private boolean leaving;
    private boolean closed;

    Session(
            long number,
            Services services,
            Outlet outlet,
            String address,
            Identity identity,
            ToGateway.Hello hello,
            List<ShareEntry> shares,
            RoomForShares room,
            Consumer<Problem> dismiss,
            Runnable tellOfSwitch) {
        this.tellOfSwitch = tellOfSwitch;
        this.services = services;
        this.outlet = outlet;
        this.address = address;
        this.identity = identity;
        this.room = room;
        this.narrowings = new Narrowings(room.another());
        this.formQuestions = new FormQuestions(services.requests().newAccount(identity));
        this.leaseWords = new LeaseWords(services.routes(), room.another());
        this.dismiss = dismiss;
        this.identifiedAtMicros = services.routes().loop().nowMicros();
        this.pulsedAtMicros = identifiedAtMicros;
        this.shortcut = hello.isSecondSession();
        this.bookmarks = new Bookmarks(services.routes(), services.catalog(), number, outlet::send);
        bookmarks.take(hello.bookmarks());
        this.unopenedWrites = new UnopenedWrites(services.fetches(), this);
        this.frames = new FrameStream(
                services.routes(),
                services.pacer(),
                outlet,
                services.counts(),
                bookmarks,
                hello.view(),
                services.hold(shares, identity, hello.operator(), hello.role() != ToGateway.Hello.Role.SHORTCUT),
                hello.resumePoints(),
                !shortcut);
        this.committer = services.commits().newCommitter(this);
        this.turnTaker = services.turns().newTaker(this, shortcut);
        this.origins = services.origins().newSession(identity.owner());
        this.rates = services.rates()
        .new OfSession(identity.name(), services.routes().loop());
        this.operators = hello.operator();
        this.referrals = services.referrals().newSession(!shortcut && !operators, frames, outlet);
        this.requests = new Requests(
                services,
                this,
                address,
                frames,
                room,
                origins,
                referrals,
                operators,
                new FeedRequests.Asker(
                        !operators && OlderClient.hasSent(hello),
                        operators
                                || (!OlderClient.hasSent(hello)
                                        && !outlet.speaks(ToGateway.ResumeFeed.FIRST_VERSION))));
        requests.onJoined(shares);
    }

    /** Takes a message that came in so many bytes. */
    void take(ToGateway message, int bytes) {
        turnTaker.onHeard();
        if (message instanceof ToGateway.Submit submit) {
            submit(submit, bytes);
        } else if (message instanceof ToGateway.AskTurn ask) {
            services.turns().ask(turnTaker, ask, bytes);
            services.counts().activity.onTurnAsked(identity.name(), ask);
        } else if (message instanceof ToGateway.AskTurnIfDenied ask) {
            services.turns().askIfDenied(turnTaker, ask);
        } else if (message instanceof ToGateway.TimeLeft left) {
            services.commits().take(committer, left);
        } else if (message instanceof ToGateway.EndTurn end) {
            services.turns().end(this, end.id());
        } else if (message instanceof ToGateway.Acknowledge last) {
            if (origins.admit(last.id())) {
                services.commits().acknowledge(committer, last);
            }
        } else if (message instanceof ToGateway.Probe probe) {
            announcedSilenceMicros = 0;
            frames.probed(probe.number());
            answer(probe.number());
        } else if (message instanceof ToGateway.MayFallSilent notice) {
            announcedSilenceMicros = Math.min(notice.micros(), LONGEST_ANNOUNCED_SILENCE_MICROS);
        } else if (message instanceof ToGateway.Receipt receipt) {
            frames.onReceipt(receipt.bytes());
        } else if (message instanceof ToGateway.Overloaded) {
            overloadedUntilMicros = services.routes().loop().nowMicros()
                    + services.routes().silence().patienceMicros();
        } else if (message instanceof ToGateway.Busy) {
            frames.onBusy();
        } else if (message instanceof ToGateway.Have have) {
            ByteReader.require(!services.routes().isImpossible(have.view()), "a view lies far in the future");
            frames.skipTo(have.view());
        } else if (message instanceof ToGateway.Bookmarks seen) {
            bookmarks.take(seen.bookmarks());
        } else if (message instanceof ToGateway.AskExcerpt ask) {
            send(frames.excerptAfter(ask.view()));
        } else if (message instanceof ToGateway.Hurry hurry) {
            // Groups are asked to close the time, and nothing that a process sends may advance theirs.
            frames.hurry(Math.min(hurry.time(), services.routes().clock().now()));
        } else if (message instanceof ToGateway.KeepUp keepUp) {
            frames.keepUp(keepUp);
        } else if (message instanceof ToGateway.Waited waited) {
            services.turns().take(turnTaker, waited);
        } else if (message instanceof ToGateway.Leave) {
            ByteReader.require(hasNotice, "only a gateway that is closing can be left");
            leave();
        } else if (message instanceof ToGateway.Stay) {
            referrals.onStay();
        } else if (message instanceof ToGateway.MayMove mayMove) {
            referrals.onMayMove(hasNotice ? List.of() : mayMove.gateways());
        } else if (message instanceof ToGateway.Close close) {
            frames.closeShare(close.share());
            referrals.onSharesChanged();
        } else if (message instanceof ToGateway.Narrow narrow) {
            narrowings.take(narrow, bytes);
            frames.narrowBy(narrowings::of, formQuestions);
        } else if (message instanceof ToGateway.AskForms ask) {
            ByteReader.require(!shortcut, "only a main session is told of forms");
            formQuestions.take(ask, bytes);
            frames.narrowBy(narrowings::of, formQuestions);
        } else if (message instanceof ToGateway.SetAside aside) {
            frames.setAside(aside.shares());
        } else if (message instanceof ToGateway.KeepLease keep) {
            keepLease(keep);
        } else if (message instanceof ToGateway.Renew renew) {
            renew(renew.token());
        } else {
            Message asked = message instanceof ToGateway.Confirm confirm ? confirm.order() : message;
            ByteReader.require(
                    !(shortcut && (asked instanceof ToGateway.Open || asked instanceof ToGateway.Reopen)),
                    "a shortcut has only the shares of its hello");
            requests.take(message, bytes);
        }
    }

    /** Returns what a message costs beyond its size, in the {@link Throttle}'s items. Some walk through all the shares. */
    int extraItemsOf(ToGateway message) {
        boolean walks = message instanceof ToGateway.Probe
                || message instanceof ToGateway.Have
                || message instanceof ToGateway.KeepUp
                || message instanceof ToGateway.AskExcerpt;
        return walks ? frames.shares().count() / SHARES_PER_ITEM : 0;
    }

    /** A pulse would be one packet in fourteen, so the answer to a routine probe waits for the frame that is about to leave. */
    private void answer(long probe) {
        sendHeldPulse();
        long nowMicros = services.routes().loop().nowMicros();
        long probeMicros = services.routes().silence().probeMicros();
        boolean isRoutine = lastProbe > 0 && probe == lastProbe + 1 && nowMicros - probedAtMicros > probeMicros / 2;
        lastProbe = probe;
        probedAtMicros = nowMicros;
        holdsPulse = isRoutine
                && outlet.speaks(ToProcess.FIRST_VERSION_WITH_OPTIONAL_FIELDS)
                && !services.lateness().isOverATick()
                && frames.expectsFrameWithin(probeMicros / 5);
        if (holdsPulse) {
            pulsedAtMicros = nowMicros;
        } else {
            pulse(probe, 0);
        }
    }

    /** Must be called before each flush of the outlet. */
    void sendHeldPulse() {
        if (holdsPulse) {
            holdsPulse = false;
            pulse(lastProbe, services.routes().loop().nowMicros() - probedAtMicros);
        }
    }

    private void pulse(long probe, long heldMicros) {
        pulsedAtMicros = services.routes().loop().nowMicros();
        List<Integer> unavailable = frames.shares().unavailable();
        lacksShares = !unavailable.isEmpty();
        send(new ToProcess.Pulse(
                probe,
                services.routes().hub().loggedTime(),
                unavailable,
                heldMicros,
                frames.shares().countRefused()));
        if (!shortcut && services.lateness().isOverworked()) {
            send(new ToProcess.HoldBack());
        }
        if (services.lateness().isOverATick()) {
            // The probe has waited in the lane's queue. If its answer did too, the process might give the gateway up.
            outlet.flush();
        }
    }

    /** Probes queue behind an upload that is large for its link. The process must learn that it is heard all the same. */
    void pulseIfProbesAreHeldUp(boolean justHeard) {
        if (justHeard
                && !shortcut
                && services.routes().loop().nowMicros() - pulsedAtMicros
                        > services.routes().silence().lateProbeMicros()) {
            pulse(0, 0);
            leaseWords.onHeldUp();
        }
    }

    private void submit(ToGateway.Submit submit, int bytes) {
        Attempt attempt = submit.attempt();
        // A process that is about to be sent elsewhere submits the attempt again there, and a refusal would fail it.
        if (isLeaving()) {
            return;
        }
        Problem problem =
                origins.admit(attempt.id()) ? services.fullHeaps().problemWith(attempt, identity) : Origins.TOO_MANY;
        if (problem != null) {
            refuse(attempt, problem);
            return;
        }
        Problem excess = rates.tryPay(bytes);
        if (excess != null) {
            // The process then sends less, and sends the attempt again while it has time.
            services.turns().end(this, attempt.id());
            send(new ToProcess.HoldBack());
            refuse(attempt, excess);
            return;
        }
        TurnIfDenied ifDenied = services.turns().ifDenied(turnTaker, submit, bytes);
        services.commits().submit(committer, submit, bytes, ifDenied);
    }

    private void refuse(Attempt attempt, Problem problem) {
        send(new ToProcess.Refused(attempt.id(), attempt.number(), problem));
    }

    private void keepLease(ToGateway.KeepLease keep) {
        ShareEntry share = services.catalog().share(keep.share());
        if (share != null && identity.may(Right.WRITE, share.name())) {
            leaseWords.take(share, keep);
        } else {
            leaseWords.forget(keep.token());
        }
    }

    /** A browser all but stops the timers of a hidden page, so only a message makes that speak for its leases. */
    void promptForLeases(long silenceMicros) {
        long nowMicros = services.routes().loop().nowMicros();
        long lateMicros = services.routes().silence().lateProbeMicros();
        if (leaseWords.hasHadAny() && silenceMicros > lateMicros && nowMicros >= promptAgainAtMicros) {
            promptAgainAtMicros = nowMicros + lateMicros;
            send(new ToProcess.AskReceipt());
        }
    }

    private void renew(String token) {
        if (token.length() > Authenticator.MAX_TOKEN_CHARS) {
            dismiss.accept(Authenticator.TOKEN_TOO_LONG);
        } else {
            nextToken = token;
            renewNext();
        }
    }

    /** Tokens are checked one at a time, and only the newest waits. */
    private void renewNext() {
        String token = nextToken;
        if (token != null && !renewing && !closed) {
            nextToken = null;
            renewing = true;
            services.renew(token, Answer.of(this::renewed, dismiss));
        }
    }

    private void renewed(Identity renewed) {
        List<String> held = frames.shares().all().stream()
                .map(share -> share.entry().name())
                .toList();
        Problem problem = renewed.owner() == identity.owner()
                ? Rights.lacking(renewed, Right.READ, held)
                : new Problem(Code.UNAUTHENTICATED, "the new token is of another identity");
        if (problem == null) {
            problem = Rights.toBe(renewed, operators);
        }
        if (problem != null) {
            dismiss.accept(problem);
            return;
        }
        identity = renewed;
        identifiedAtMicros = services.routes().loop().nowMicros();
        frames.shares().allowWriting(share -> renewed.may(Right.WRITE, share));
        renewing = false;
        renewNext();
    }

    void askAboutBookmarks() {
        if (!bookmarks.askLeaders()) {
            dismiss.accept(Bookmarks.FORGED);
        } else {
            unopenedWrites.fetchBookmarks();
        }
    }

    void onNewLeader(int group, String gateway, List<String> followers) {
        if (shortcut && outlet.speaks(ToProcess.NewLeader.FIRST_VERSION)) {
            List<Integer> shares = frames.shares().all().stream()
                    .filter(share -> share.group() == group)
                    .map(OpenShare::id)
                    .toList();
            if (!shares.isEmpty()) {
                send(new ToProcess.NewLeader(shares, gateway, followers));
            }
        }
    }

    void onJudged(ToLane.Judged judged) {
        bookmarks.take(judged);
        frames.stir();
    }

    void checkToken() {
        Problem withdrawal = services.withdrawalOf(identity);
        if (withdrawal != null) {
            if (!shortcut) {
                services.ended().add(identity, services.catalog().revocations());
            }
            dismiss.accept(withdrawal);
        } else if (identity.validForMicros() != Identity.FOREVER
                && services.routes().loop().nowMicros() - identifiedAtMicros >= identity.validForMicros()) {
            dismiss.accept(Credential.EXPIRED);
        }
    }

    /** Tells the process that the gateway is closing, and returns false if it has been told before. */
    boolean giveNotice() {
        if (hasNotice) {
            return false;
        }
        hasNotice = true;
        referrals.onNotice();
        send(new ToProcess.Closing());
        return true;
    }

    void leave() {
        leaving = true;
    }

    /** A shortcut needs no notice, as its process has another session. */
    boolean isLeaving() {
        return leaving || (shortcut && services.reception().isDraining());
    }

    /**
     * Tells whether the session outlasts its gateway's loss of all groups, given the gateways that are no better off. If the process
     * has no others, it would only dial them in turn. The handshakes of all processes would then slow the stores as they come back.
     */
    boolean staysWhileCutOffWith(Set<String> gateways) {
        return operators || referrals.hasNoGatewayBut(gateways);
    }

    /** An operator has come to ask this very gateway what is wrong, and is not led away from it. */
    void tellOfGatewaysOutOfTouch(List<String> outOfTouch, boolean isCutOff) {
        // A process moves only if it loses no share by that, so a request that has failed is reason enough.
        boolean isUnserved =
                outlet.hasSaidUnavailableWithin(2 * services.routes().silence().patienceMicros());
        List<String> news =
                (lacksShares || isCutOff || isUnserved || leaseWords.isAnyUnheard()) && !shortcut && !operators
                        ? outOfTouch
                        : List.of();
        if (!news.equals(outOfTouchTold)) {
            outOfTouchTold = news;
            send(new ToProcess.OutOfTouch(news));
        }
    }

    FrameStream frames() {
        return frames;
    }

    boolean hasCommitsInFlight() {
        return !committer.account().isEmpty();
    }

    /** Tells whether the process has lately had a call refused as overload. */
    boolean isOverloaded() {
        return services.routes().loop().nowMicros() < overloadedUntilMicros;
    }

    GatewayReport.Subscriber describe(long number) {
        return new GatewayReport.Subscriber(
                number, identity.name(), frames.shares().count(), frames.lagMicros(), outlet.isCongested());
    }

    void close() {
        closed = true;
        referrals.close();
        frames.close();
        room.giveBack();
        narrowings.close();
        formQuestions.giveBack();
        leaseWords.close();
        services.turns().endAll(turnTaker);
    }

    long announcedSilenceMicros() {
        return announcedSilenceMicros;
    }

    boolean holdsLongTurn() {
        return services.turns().holdsLongTurn(turnTaker);
    }

    void onSilence() {
        services.turns().onSilence(turnTaker);
    }

    @Override
    public Identity identity() {
        return identity;
    }

    @Override
    public @Nullable UsedShare share(int id) {
        UsedShare open = frames.shares().get(id);
        ShareEntry entry = open != null || shortcut ? null : services.catalog().share(id);
        return entry == null || problemWith(entry) != null
                ? open
                : new UsedShare.Remote(entry, identity.may(Right.WRITE, entry.name()));
    }

    @Override
    public @Nullable Problem problemWith(ShareEntry share) {
        Problem problem = Rights.toOpen(identity, operators, List.of(share), services.catalog());
        boolean mayBeKeptOut = share.isClosed() && !operators && frames.shares().get(share.id()) == null;
        return problem == null && mayBeKeptOut ? ClosedShares.toUse(List.of(share), 0) : problem;
    }

    @Override
    public void onRead(Bookmark bookmark) {
        bookmarks.tellDirectory(services.catalog().bookmark());
        bookmarks.tellOfRead(bookmark);
    }

    @Override
    public void send(ToProcess message) {
        // An answer may speak of what only the new version has, such as a closed share.
        tellOfSwitch.run();
        if (message instanceof ToProcess.Failed failed) {
            services.accessLog().onRefused(identity, address, failed.problem());
        } else if (message instanceof ToProcess.Refused refused) {
            services.accessLog().onRefused(identity, address, refused.problem());
        } else if (message instanceof ToProcess.Denied denied && denied.denial().reason() == Denial.Reason.QUOTA) {
            outlet.send(QuotaDenials.explained(denied, services.catalog(), outlet.speaks(Quotas.FIRST_VERSION)));
            return;
        } else if (message instanceof ToProcess.Denied denied) {
            services.turns().onDenial(turnTaker, denied.denial());
        }
        outlet.send(message);
    }

    @Override
    public boolean isInDoubt(UsedShare share, long snapshot) {
        return share instanceof OpenShare open && frames.isInDoubt(open, snapshot);
    }

    @Override
    public List<Bookmark> bookmarksIn(int group) {
        return bookmarks.behindAttemptsIn(group);
    }

    @Override
    public void hint(ToProcess.HotKey hint, boolean isLedHere) {
        if (frames.shares().get(hint.share()) == null) {
            // A shortcut carries only shares that are open.
            return;
        }
        outlet.sendWithNext(
                isLedHere && !shortcut ? new ToProcess.HotKey(hint.share(), hint.key(), "", hint.followers()) : hint);
    }

    @Override
    public void tellOfQueues(ToProcess.Queues news) {
        if (outlet.speaks(ToProcess.Queues.FIRST_VERSION)) {
            send(news);
        }
    }

    @Override
    public void expectCommitAt(long time) {
        frames.shares().want(time);
    }

    @Override
    public void confirm(ToProcess.Committed commit) {
        frames.confirm(commit);
    }

    @Override
    public void sendFreshView() {
        frames.hurryAllThatIsClosed();
        frames.beforeFlush();
    }

    @Override
    public void onCommitInUnopened(ShareEntry share) {
        unopenedWrites.onCommitIn(share);
    }

    @Override
    public Timer afterFrame(long time, Runnable task) {
        return frames.afterFrame(time, task);
    }

    @Override
    public Timer afterClosed(long time, Runnable task) {
        return frames.afterClosed(time, task);
    }

    @Override
    public boolean isBehindOnlyOutside(int group, long time) {
        return frames.shares().isBehindOnlyOutside(group, time);
    }

    @Override
    public boolean onTurnIsNext(@Nullable NextWrite awaited) {
        boolean isCurrent = outlet.speaks(ToProcess.TurnGrantedAt.FIRST_VERSION);
        if (shortcut || isCurrent) {
            send(new ToProcess.TurnIsNext(outlet.speaks(ToGateway.KeepUp.AWAITED_VERSION) ? awaited : null));
        }
        return shortcut && isCurrent;
    }

    @Override
    public void grantAhead(ToProcess.TurnGrantedAt grant, boolean isFrameHeldBack) {
        if (outlet.speaks(ToProcess.TurnGrantedAt.FIRST_VERSION)
                && (isFrameHeldBack || frames.awaitsFeed(grant.view()))) {
            send(grant);
        }
    }

    @Override
    public void onTurnIsNear() {
        frames.hurryAllThatIsClosed();
    }

    @Override
    public boolean knowsClosedShares() {
        return requests.knowsClosedShares();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }
}
