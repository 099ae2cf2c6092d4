package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a process leaves a gateway with which it still has a session. Whatever the reason, it does the same: it starts a
 * <em>candidate</em> session at another gateway, and switches once that has shown that it would do better. Until then the present
 * session goes on, so a false alarm costs one hello.
 */
final class RouteChooser {
    private static final int HOP_GROWTH = 3;

    /** A gateway's stop must not be held up, so only so many of a candidate's pulses are let pass for an answer. */
    private static final int MOST_PULSES_AFTER_NOTICE = 4;

    /** A share that joins meanwhile spoils a successor's hello. After so many, the process moves with a break. */
    private static final int MOST_SUCCESSORS = 3;

    /** Once the process's addresses have led so often to the same wrong gateway, they probably lead to none of those that are sought. */
    private static final int MOST_MEETINGS = 4;

    private static final int RESTS_AFTER_SEEKING_IN_VAIN = 10;

    /** Why another gateway is looked for. */
    private enum Reason {
        /** The fault may be the network's or the process's own. A welcome that overtakes the silent gateway shows that it is not. */
        SILENCE("it does not answer, and another does"),
        /** The dial meets with silence, as others have before it, or at an address that was only learned, or for long. */
        NO_WELCOME("it does not welcome the process, and another does"),
        /** The process has no session, and is about to refuse commits. Any answer shows that it is not cut off. */
        LAST_CHANCE("it stays silent, and another answers"),
        /** The gateway may be the one that is cut off. If the group is down, no candidate gets ready, and nobody moves. */
        SHARES_OUT_OF_REACH("it cannot reach some of the open shares"),
        /** The gateway has named others that it does not hear. One that welcomes the process reaches something that it does not. */
        OUT_OF_TOUCH("it is cut off, and another is not"),
        /** Only requests have failed, such as opens. A gateway that this one does not hear may serve them, and the open shares too. */
        UNSERVED("it cannot serve a request, and another may"),
        /** The last gateway may only have stalled. It then has the shares long before this one has copied them. */
        STILL_COPYING("it has yet to copy the shares, and the last one has them"),
        NOTICE("it is about to stop"),
        REFERRAL("another suits this process better");

        final String text;

        Reason(String text) {
            this.text = text;
        }

        /** Tells whether all candidates are asked at once, and the first to welcome the process gets it. */
        boolean isRace() {
            return this == NO_WELCOME || this == LAST_CHANCE;
        }
    }

    private final Loop loop;
    private final ConnectionTuning tuning;
    private final Connection connection;
    private final Session present;
    private final Memory memory;
    private final Alarm silenceAlarm;
    private final Alarm answerAlarm;
    private final Map<Reason, Search> searches = new EnumMap<>(Reason.class);
    private long heardAtMicros;
    private @Nullable Long unansweredSinceMicros;
    private int refusedShares;
    private int ticksToHop;
    private final List<String> outOfTouch = new ArrayList<>();
    private int ticksToScout;
    private int scoutRestTicks;

    /** What outlasts a session, and keeps a process from moving too often. */
    static final class Memory {
        /** See {@link ToProcess.Fallbacks#dearToMove}. */
        boolean isDearToMove;

        /** The gateway that sent the latest frame, if the process is dear to move and has not been asked to leave it. */
        private @Nullable String fedBy;

        private long trustsUntilMicros = Long.MIN_VALUE;
        private long declinesUntilMicros = Long.MIN_VALUE;
        private int freeReferrals;
        private int hopTicks;
        private int healthyTicks;
    }

    RouteChooser(Loop loop, ConnectionTuning tuning, Connection connection, Session present, Memory memory) {
        this.loop = loop;
        this.tuning = tuning;
        this.connection = connection;
        this.present = present;
        this.memory = memory;
        heardAtMicros = loop.nowMicros() - tuning.silence().lookAroundMicros();
        silenceAlarm = new Alarm(loop, this::onSilence);
        answerAlarm = new Alarm(loop, this::leaveIfAnswered);
    }

    /** Notes that the present gateway owes an answer. */
    void onAsked() {
        if (unansweredSinceMicros == null) {
            unansweredSinceMicros = loop.nowMicros();
            silenceAlarm.ringBy(suspectAtMicros(unansweredSinceMicros));
        }
    }

    /**
     * Asks the next few addresses at once, if the present one is slow to answer. They have less time than it, so their number is drawn.
     * Else every pass might hurry the same gateways.
     */
    void onManySilent() {
        if (present.ageTicks() == 2) {
            int count = 2 * tuning.candidatesAtOnce() - loop.random().nextInt(2);
            begin(
                    Reason.NO_WELCOME,
                    Stream.generate(() -> connection.addresses().nextOtherThan(present.address()))
                            .limit(count)
                            .distinct()
                            .toList());
        }
    }

    /** A learned address may never be in reach, while the given gateways that have just refused the process may be well again. */
    void onLearnedIsSilent() {
        if (present.ageTicks() == 2) {
            begin(
                    Reason.NO_WELCOME,
                    others().stream()
                            .filter(connection.addresses()::isGiven)
                            .limit(tuning.candidatesAtOnce())
                            .toList());
        }
    }

    /** The best gateway may be out of reach for good, so it gets only a head start on the one that is known to answer. */
    void onAnotherHasAnswered() {
        if (present.ageTicks() == 2) {
            String answered = connection.addresses().firstToAnswer();
            begin(
                    Reason.NO_WELCOME,
                    others().stream().filter(other -> other.equals(answered)).toList());
        }
    }

    /** A server that loses power does not close its links. So a patient dial gets a candidate whenever an impatient one would have ended. */
    void onHelloMayBeLost() {
        if (present.ageTicks() % tuning.deadTicks() == 0) {
            List<String> all = connection.addresses().all();
            int askedBefore = present.ageTicks() / tuning.deadTicks() - 1;
            begin(Reason.NO_WELCOME, List.of(all.get(askedBefore % all.size())));
        }
    }

    /** Asks the next few at once, as any minority of them may be silent too. */
    void onLastChance() {
        begin(
                Reason.LAST_CHANCE,
                others().stream().limit(tuning.candidatesAtOnce()).toList());
    }

    void onOutOfTouch(List<String> gateways) {
        outOfTouch.clear();
        others().stream().filter(gateways::contains).forEach(outOfTouch::add);
        if (outOfTouch.isEmpty()) {
            end(Reason.OUT_OF_TOUCH);
            end(Reason.UNSERVED);
            ticksToScout = 0;
            scoutRestTicks = 0;
        }
    }

    void onHeard() {
        heardAtMicros = loop.nowMicros();
        unansweredSinceMicros = null;
        end(Reason.SILENCE);
        end(Reason.NO_WELCOME);
        end(Reason.LAST_CHANCE);
    }

    void onFrame() {
        memory.fedBy = memory.isDearToMove ? present.address() : null;
        end(Reason.STILL_COPYING);
    }

    void onNotice() {
        end(Reason.REFERRAL);
        begin(Reason.NOTICE, others());
    }

    /** An address that the process was not given may be meant for others. */
    void onReferral(ToProcess.Referral referral) {
        // An upload would have to start again, and a gateway that is not told the shares ahead would stall the view.
        boolean isCheap = !present.isCongested()
                && (connection.holdsNothing()
                        || !connection.helloAhead().shares().isEmpty());
        long now = loop.nowMicros();
        if (!isCheap || (!referral.urgent() && now < memory.declinesUntilMicros)) {
            begin(Reason.REFERRAL, List.of());
        } else if (referral.sought()) {
            begin(Reason.REFERRAL, List.of(connection.addresses().givenAfter(present.address())), referral.gateways());
        } else {
            begin(
                    Reason.REFERRAL,
                    referral.gateways().stream()
                            .filter(connection.addresses()::isGiven)
                            .toList());
        }
    }

    /** Tells whether new attempts must wait for the next session, so that those under way are the last that this one has to answer. */
    boolean isLeaving() {
        Search search = searches.get(Reason.NOTICE);
        return search != null && search.ticks < search.leavingUntilTicks;
    }

    /** The calls that are held back must not wait for the next pulse. */
    void onCallEnded() {
        if (isLeaving()) {
            answerAlarm.ringBy(loop.nowMicros());
        }
    }

    private void leaveIfAnswered() {
        Search search = searches.get(Reason.NOTICE);
        if (search != null && isLeaving() && !connection.awaitsUrgentAnswer()) {
            search.switchTo(search.candidates.get(0));
        }
    }

    void tick() {
        List.copyOf(searches.values()).forEach(Search::tick);
        if (!outOfTouch.isEmpty() && !searches.containsKey(Reason.OUT_OF_TOUCH) && connection.isUp()) {
            scoutIfDue();
        }
        if (memory.fedBy != null
                && !memory.fedBy.equals(present.address())
                && present.isWelcomed()
                && present.ageTicks() <= tuning.prepareTicks()
                && !searches.containsKey(Reason.STILL_COPYING)) {
            begin(Reason.STILL_COPYING, List.of(memory.fedBy));
        }
    }

    /** If a group is down, the gateways that are out of touch are mostly dead. So asking them all, and often, loads no server that works. */
    private void scoutIfDue() {
        if (ticksToScout == 0) {
            ticksToScout = drawTicks(tuning.firstHopTicks());
        }
        if (--ticksToScout == 0) {
            begin(Reason.OUT_OF_TOUCH, outOfTouch);
        }
    }

    /** It may lack other shares that the process has. It then has copied some in vain, so the next try comes later, and at another. */
    private void onScouted(String address) {
        end(Reason.OUT_OF_TOUCH);
        if (outOfTouch.remove(address)) {
            outOfTouch.add(address);
        }
        ticksToHop = tuning.prepareTicks() + drawTicks(hopTicks());
        scoutRestTicks = Math.min(scoutRestTicks, tuning.longestHopTicks()) + tuning.prepareTicks();
        ticksToScout = scoutRestTicks + drawTicks(tuning.firstHopTicks());
        if (connection.unavailableShares() > 0) {
            hopTo(address);
        } else if (!connection.helloAhead().shares().isEmpty()) {
            begin(Reason.UNSERVED, List.of(address));
        }
    }

    private int drawTicks(int leastTicks) {
        return Math.max(1, leastTicks) + loop.random().nextInt(Math.max(1, leastTicks));
    }

    /** A pulse comes once a tick. By the next tick its news is old, and a group that has just come back would be asked about. */
    void onPulse(ToProcess.Pulse pulse) {
        refusedShares = pulse.refusedShares();
        if (connection.unavailableShares() == 0) {
            end(Reason.SHARES_OUT_OF_REACH);
            ticksToHop = 0;
            memory.healthyTicks = Math.min(memory.healthyTicks + 1, tuning.longestHopTicks());
            memory.hopTicks = memory.healthyTicks == tuning.longestHopTicks() ? 0 : memory.hopTicks;
        } else if (!others().isEmpty()) {
            onShareOutOfReach();
        }
    }

    void close() {
        answerAlarm.cancel();
        silenceAlarm.cancel();
        List.copyOf(searches.keySet()).forEach(this::end);
    }

    /** If a group is down or overloaded, all its processes get here together. So they ask at random times, and ever more rarely. */
    private void onShareOutOfReach() {
        memory.healthyTicks = 0;
        if (ticksToHop == 0) {
            ticksToHop = drawTicks(hopTicks());
        }
        if (--ticksToHop == 0) {
            hopTo(connection.addresses().nextOtherThan(present.address()));
        }
    }

    private void hopTo(String address) {
        memory.hopTicks = Math.min(HOP_GROWTH * hopTicks(), tuning.longestHopTicks());
        begin(Reason.SHARES_OUT_OF_REACH, List.of(address));
    }

    private int hopTicks() {
        return Math.max(1, Math.max(memory.hopTicks, tuning.firstHopTicks()));
    }

    /** The probe gets its time too, since a process that was itself paused has heard nothing because it asked nothing. */
    private long suspectAtMicros(long askedAtMicros) {
        long silenceMicros = memory.isDearToMove
                ? tuning.silence().dearLookAroundMicros()
                : tuning.silence().lookAroundMicros();
        return Math.max(
                        heardAtMicros + silenceMicros,
                        askedAtMicros + tuning.silence().lookAroundMicros() / 2)
                + 2 * connection.probes().roundTripMicros()
                // A frame that comes in pieces shows a slow link, which has longer gaps.
                + (present.isInsideFrame() ? tuning.tickMicros() / 2 : 0);
    }

    private void onSilence() {
        long now = loop.nowMicros();
        Search search = searches.get(Reason.SILENCE);
        if (search != null) {
            search.askNext();
        } else if (unansweredSinceMicros == null || now < memory.trustsUntilMicros) {
            return;
        } else if (now < suspectAtMicros(unansweredSinceMicros)) {
            silenceAlarm.ringBy(suspectAtMicros(unansweredSinceMicros));
        } else {
            // Candidates must not add much to an overload.
            memory.trustsUntilMicros = now + tuning.prepareTicks() * tuning.tickMicros();
            begin(
                    Reason.SILENCE,
                    others().stream().limit(tuning.candidatesAtOnce()).toList());
        }
    }

    private List<String> others() {
        return connection.addresses().allBut(present.address());
    }

    private void begin(Reason reason, List<String> addresses) {
        begin(reason, addresses, List.of());
    }

    private void begin(Reason reason, List<String> addresses, List<String> sought) {
        end(reason);
        var search = new Search(reason, addresses, sought);
        searches.put(reason, search);
        search.askNext();
    }

    private void end(Reason reason) {
        Search search = searches.remove(reason);
        if (search != null) {
            search.candidates.forEach(Session::close);
        }
    }

    /** The candidates that are asked for one reason. */
    private final class Search implements Session.Listener {
        private final Reason reason;
        private final Deque<String> unasked;
        private final List<Session> candidates = new ArrayList<>();
        private int ticks;
        private long probes;
        private long probedAtMicros;
        private long roundTripMicros;
        private int betterPulses;
        private int pulsesLetPass;
        private int successorsWelcomed;
        private int leavingUntilTicks;

        /** Whether the candidate was told only of the shares that are out of reach. A gateway that reaches none of them declines. */
        private boolean onlyAsks;

        /** Whether the candidate is an ordinary session, which becomes the main one with its welcome. */
        private boolean isSuccessor;

        /** The gateways to be found behind the given addresses, or none if any will do. */
        private final List<String> sought;

        private final Map<String, Integer> meetingsByGateway = new HashMap<>();

        Search(Reason reason, List<String> addresses, List<String> sought) {
            this.sought = sought;
            this.reason = reason;
            unasked = new ArrayDeque<>(addresses);
        }

        void askNext() {
            isSuccessor = false;
            String address = unasked.poll();
            if (address == null) {
                if (candidates.isEmpty()) {
                    giveUp();
                }
            } else if (reason == Reason.SILENCE) {
                // Should the session die first, the gateways that have been as silent are passed over.
                connection.addresses().turnTo(address);
                candidates.add(connection.dial(address, connection.emptyHello(), tuning.deadTicks(), this));
                silenceAlarm.cancel();
                silenceAlarm.ringBy(loop.nowMicros() + tuning.tickMicros());
            } else if (reason.isRace()) {
                candidates.add(connection.dial(address, connection.emptyHello(), tuning.deadTicks(), this));
                askNext();
            } else if (reason == Reason.OUT_OF_TOUCH) {
                candidates.add(
                        connection.dial(address, connection.helloForUnavailable(), 2 * tuning.deadTicks(), this));
            } else if (reason == Reason.SHARES_OUT_OF_REACH) {
                // Most likely the group is down, and every gateway would copy its neighbour's healthy shares in vain.
                ToGateway.Hello hello = connection.helloForUnavailable();
                onlyAsks = !hello.equals(connection.helloAhead());
                dialAhead(address, hello);
            } else {
                dialAhead(address, connection.helloAhead());
            }
        }

        /** A gateway that lacks the shares must copy them, which can take seconds. The hello has it start. */
        private void dialAhead(String address, ToGateway.Hello hello) {
            candidates.add(connection.dial(address, hello, 2 * tuning.deadTicks(), this));
        }

        void tick() {
            // A gateway that is stopping sets the limit itself, and those that are out of touch are each asked once.
            if (++ticks >= tuning.prepareTicks() && reason != Reason.NOTICE && reason != Reason.OUT_OF_TOUCH) {
                giveUp();
                return;
            }
            for (Session candidate : List.copyOf(candidates)) {
                if (candidate.tickAndIsDead()) {
                    onLost(candidate, "it does not answer");
                } else if (candidate.isWelcomed()) {
                    probe(candidate);
                }
            }
            if (reason == Reason.OUT_OF_TOUCH && !unasked.isEmpty()) {
                askNext();
            }
        }

        @Override
        public void onMessage(Session candidate, ToProcess message) {
            if (message instanceof ToProcess.Pulse pulse && pulse.probe() == probes) {
                roundTripMicros = loop.nowMicros() - probedAtMicros;
            }
            if (message instanceof ToProcess.Goodbye || message instanceof ToProcess.Closing) {
                onLost(candidate, "it declines");
            } else if (reason == Reason.LAST_CHANCE && present.ageTicks() < 2) {
                // The present gateway may suit the process better, so it keeps its head start.
                connection.onAnswerOf(candidate.address());
                end(reason);
            } else if (message instanceof ToProcess.Welcome welcome
                    && !sought.isEmpty()
                    && !sought.contains(welcome.gateway())) {
                seekFurther(candidate, welcome.gateway());
            } else if (message instanceof ToProcess.Welcome welcome && isSuccessor) {
                onSuccessorWelcomed(candidate, welcome);
            } else if (message instanceof ToProcess.Welcome) {
                if (reason == Reason.SILENCE
                        || reason.isRace()
                        || (reason == Reason.OUT_OF_TOUCH && connection.holdsNothing())) {
                    switchTo(candidate);
                } else if (reason == Reason.OUT_OF_TOUCH) {
                    onScouted(candidate.address());
                } else {
                    probe(candidate);
                }
            } else if (message instanceof ToProcess.Pulse pulse && isReady(pulse)) {
                ToGateway.Hello successors = isAsked() ? connection.helloOfSuccessor() : null;
                if (onlyAsks || successors != null) {
                    isSuccessor = successors != null;
                    leavingUntilTicks = 0;
                    onlyAsks = false;
                    meetingsByGateway.clear();
                    candidate.close();
                    candidates.remove(candidate);
                    dialAhead(candidate.address(), successors != null ? successors : connection.helloAhead());
                } else if (!waitsForAnswer()) {
                    switchTo(candidate);
                }
            }
        }

        private void seekFurther(Session candidate, String met) {
            candidate.close();
            candidates.remove(candidate);
            ToGateway.Hello hello = isSuccessor ? connection.helloOfSuccessor() : connection.helloAhead();
            if (meetingsByGateway.merge(met, 1, Integer::sum) >= MOST_MEETINGS) {
                memory.declinesUntilMicros =
                        loop.nowMicros() + RESTS_AFTER_SEEKING_IN_VAIN * tuning.referralRestMicros();
                giveUp();
            } else if (hello == null) {
                giveUp();
            } else {
                dialAhead(connection.addresses().givenAfter(candidate.address()), hello);
            }
        }

        private void onSuccessorWelcomed(Session successor, ToProcess.Welcome welcome) {
            candidates.remove(successor);
            if (++successorsWelcomed == 1) {
                noteMove();
            } else {
                connection.probes().expectRoundTrip(roundTripMicros);
            }
            if (connection.moveTo(successor, welcome, reason.text)) {
                return;
            }
            successor.close();
            ToGateway.Hello newer = successorsWelcomed < MOST_SUCCESSORS ? connection.helloOfSuccessor() : null;
            if (newer != null) {
                dialAhead(successor.address(), newer);
            } else {
                connection.moveAsAsked(successor.address(), reason.text);
            }
        }

        @Override
        public void onLost(Session candidate, String why) {
            candidate.close();
            candidates.remove(candidate);
            leavingUntilTicks = 0;
            askNext();
        }

        private boolean isReady(ToProcess.Pulse pulse) {
            if (reason != Reason.SHARES_OUT_OF_REACH && reason != Reason.STILL_COPYING) {
                return compareToPresent(pulse) <= 0;
            }
            boolean isBetter =
                    reason == Reason.STILL_COPYING ? pulse.unavailable().isEmpty() : compareToPresent(pulse) < 0;
            // When a group comes back, the candidate may only be the first to say so. And one that has just woken may
            // have yet to learn that it has lost its place in the feed.
            betterPulses = isBetter ? betterPulses + 1 : 0;
            return betterPulses > 1;
        }

        /** A gateway is better if fewer of the shares take no commits there, or else if fewer cannot even be watched. */
        private int compareToPresent(ToProcess.Pulse pulse) {
            int moreUnavailable = pulse.unavailable().size() - connection.unavailableShares();
            int moreWithoutCommits = moreUnavailable + pulse.refusedShares() - refusedShares;
            return moreWithoutCommits != 0 ? moreWithoutCommits : moreUnavailable;
        }

        /** The present gateway works, and to leave it now would throw away an answer that there is no time to ask for again. */
        private boolean waitsForAnswer() {
            if (!isAsked() || !connection.awaitsUrgentAnswer()) {
                return false;
            } else if (reason == Reason.NOTICE && ++pulsesLetPass > 1) {
                // No gap has come by itself, so one is made. It lasts until the next pulse, or a little longer if none
                // comes.
                leavingUntilTicks = ticks + 3;
            }
            return pulsesLetPass <= MOST_PULSES_AFTER_NOTICE;
        }

        private void probe(Session candidate) {
            probedAtMicros = loop.nowMicros();
            candidate.send(new ToGateway.Probe(++probes).encode());
        }

        private boolean isAsked() {
            return reason == Reason.NOTICE || reason == Reason.REFERRAL;
        }

        private void switchTo(Session candidate) {
            if (isAsked()) {
                noteMove();
                connection.moveAsAsked(candidate.address(), reason.text);
            } else {
                connection.switchTo(candidate.address(), reason.text);
            }
        }

        private void noteMove() {
            memory.fedBy = null;
            // A gateway may seem well to its peers and yet drive its processes away. They go back only so often.
            if (reason == Reason.REFERRAL
                    && !(connection.holdsNothing() && ++memory.freeReferrals <= tuning.freeReferrals())) {
                memory.declinesUntilMicros = loop.nowMicros() + tuning.referralRestMicros();
            }
            connection.probes().expectRoundTrip(roundTripMicros);
        }

        private void giveUp() {
            end(reason);
            if (reason == Reason.NOTICE) {
                connection.send(new ToGateway.Leave());
            } else if (reason == Reason.REFERRAL) {
                connection.send(new ToGateway.Stay());
            }
        }
    }
}
