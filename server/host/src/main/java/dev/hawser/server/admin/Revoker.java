package dev.hawser.server.admin;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.HeldRevocation;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.gateway.access.EndedSessions;
import dev.hawser.server.placement.Control;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the command {@code revoke}, and finds out what it has done. It runs on the control loop.
 *
 * @param hold has this server enforce a revocation until the directory has it, and tells whether it does
 */
public record Revoker(Control control, Survey survey, Predicate<HeldRevocation> hold) {
    /** How far an operator's clock may be ahead. */
    private static final long SKEW_SECONDS = TimeUnit.HOURS.toSeconds(1);

    /** A revocation outlasts its token by a day, as each server judges an expiry by its own clock. */
    public static Command.Revoke commandFor(Revocation revocation, Loop loop) {
        return new Command.Revoke(revocation, secondsOf(loop) - TimeUnit.DAYS.toSeconds(1));
    }

    /** A restore must bring all of its backup's, and the one order against all tokens is the way out of a full list. */
    private Command.Revoke commandFor(Revocation revocation, Directory copy, boolean isRestoreStep) {
        boolean passesLimit = (isRestoreStep || revocation.namesAll())
                && copy.releases().version() >= Command.Revoke.FIRST_VERSION_PAST_LIMIT;
        return new Command.Revoke(
                revocation, commandFor(revocation, control.loop()).expiredBy(), passesLimit);
    }

    private static long secondsOf(Loop loop) {
        return TimeUnit.MICROSECONDS.toSeconds(loop.wallMicros());
    }

    /** Enforces it at once, and has the directory record it. */
    void revoke(RevokeOrder order, Confirmation confirmation, Answer<Object> answer) {
        Directory copy = copyThatAllows(order.revocation());
        Revocation revocation = liftingNothing(order.revocation(), copy.revocations());
        boolean isHeld = isKnownToAll(copy)
                && commandFor(revocation, control.loop()).fitsInto(copy.revocations())
                && hold.test(new HeldRevocation(revocation, givenAt(order, copy.revocations())));
        if (!isHeld) {
            record(commandFor(revocation, copy, false), confirmation, answer);
            return;
        }
        var hasEnded = new AtomicBoolean();
        Consumer<Runnable> unlessEnded = ending -> {
            if (!hasEnded.getAndSet(true)) {
                ending.run();
            }
        };
        Runnable giveUp = () -> unlessEnded.accept(() -> explainUnrecorded(revocation, answer));
        // A question to a lost directory may wait behind another, for longer than the operator does.
        control.loop().schedule(control.paths().silence().patienceMicros(), giveUp);
        control.client()
                .order(
                        Orders.OPERATOR,
                        commandFor(revocation, control.loop()),
                        new Confirmation(
                                confirmation.ticket(),
                                ticket -> unlessEnded.accept(
                                        () -> confirmation.ask().accept(ticket))),
                        Answer.of(
                                directory -> unlessEnded.accept(() -> awaitReach(revocation, directory, answer)),
                                problem -> giveUp.run()));
    }

    /** Only has the directory record it, as a step of a restore must do nothing once the restore has ended. */
    void record(Revocation revocation, Confirmation confirmation, Answer<Object> answer) {
        record(commandFor(revocation, copyThatAllows(revocation), true), confirmation, answer);
    }

    private void record(Command.Revoke command, Confirmation confirmation, Answer<Object> answer) {
        control.client()
                .order(
                        Orders.OPERATOR,
                        command,
                        confirmation,
                        answer.after(directory -> awaitReach(command.revocation(), directory, answer)));
    }

    private Directory copyThatAllows(Revocation revocation) {
        Directory copy = control.copy().latest();
        if (copy == null) {
            throw new Refusal(Problem.Code.TRY_ELSEWHERE, "this server has not found its cluster yet");
        }
        if (revocation.namesAll()) {
            Refusal.unless(isKnownToAll(copy), "all tokens can be revoked only once every server has been upgraded");
            Refusal.unless(
                    revocation.issuedThrough() <= secondsOf(control.loop()) + SKEW_SECONDS,
                    "that time lies in the future, and nobody could get a token until then");
        }
        return copy;
    }

    /** An order against all tokens replaces the last, so one with an earlier time must not. Only one that revokes nothing is meant to lift it. */
    private static Revocation liftingNothing(Revocation given, Revocations recorded) {
        Revocation later = given.namesAll() && given.issuedThrough() >= 0
                ? recorded.covering(given.kind(), given.value(), given.issuedThrough() + 1)
                : null;
        Refusal.unless(
                later == null || later.value().equals(given.value()),
                "all tokens until a later time are revoked already, except one other than yours, so nothing was changed."
                        + " Revoke that one with --token, or leave out --issued-before");
        return later == null ? given : later;
    }

    private static boolean isKnownToAll(Directory directory) {
        return directory.releases().version() >= Revocation.FIRST_VERSION_HELD;
    }

    /** A lift whose time has not come yet was given by a fast clock, and must not make a later order pass for an earlier one. */
    private long givenAt(RevokeOrder order, Revocations recorded) {
        long now = secondsOf(control.loop());
        long givenAt = order.givenAt() != 0 ? order.givenAt() : now;
        Revocation lift = recorded.covering(order.kind(), order.value(), Math.max(givenAt, now + 1));
        return lift == null || lift.issuedThrough() == Revocation.FOREVER ? givenAt : lift.issuedThrough() + 1;
    }

    /** A gateway checks tokens only while it has the directory of the leaders that it hears, so a leader need do nothing. */
    private void awaitReach(Revocation revocation, Directory directory, Answer<Object> answer) {
        new Reach(control, survey, directory.version(), group -> true).await(answer.after(replies -> {
            EndedSessions.Count ended = endedBy(revocation, replies);
            answer.accept(new RevokeOrder.Done(
                    "revoked",
                    directory.version(),
                    isKnownToAll(directory) ? ended.sessions() : null,
                    ended.identities()));
        }));
    }

    private void explainUnrecorded(Revocation revocation, Answer<Object> answer) {
        Layout layout = Objects.requireNonNull(control.copy().latest()).layout();
        survey.gather(layout, answer.after(replies -> {
            Map<Boolean, List<Integer>> gateways = layout.members().stream()
                    .filter(server -> server.member().gateway())
                    .map(ServerEntry::id)
                    .collect(Collectors.partitioningBy(server -> holds(replies.get(server), revocation)));
            List<Integer> silent = gateways.getOrDefault(false, List.of());
            List<Integer> keeping = gateways.getOrDefault(true, List.of());
            answer.fail(new Problem(
                    Problem.Code.UNAVAILABLE,
                    "the directory does not answer, so the revocation is not recorded yet.%s Sessions ended: %d.%s See 'hawser status'"
                            .formatted(
                                    keeping.isEmpty()
                                            ? ""
                                            : " Gateways %s enforce it all the same, and record it when the directory is back."
                                                    .formatted(keeping),
                                    endedBy(revocation, replies).sessions(),
                                    silent.isEmpty()
                                            ? ""
                                            : " Gateways %s have not confirmed that they have saved it: once they run and their disks work, repeat the command with --connect for each."
                                                    .formatted(silent))));
        }));
    }

    private static boolean holds(Survey.@Nullable Reply reply, Revocation revocation) {
        return reply != null
                && reply.report().heldRevocations().stream()
                        .anyMatch(held ->
                                held.hasTargetOf(revocation) && held.issuedThrough() >= revocation.issuedThrough());
    }

    private static EndedSessions.Count endedBy(Revocation revocation, Map<Integer, Survey.Reply> replies) {
        return replies.values().stream()
                .flatMap(reply -> Stream.ofNullable(reply.report().gateway()))
                .flatMap(gateway -> gateway.revoked().stream())
                .filter(count -> count.revocation().equals(revocation))
                .reduce(EndedSessions.Count.none(revocation), EndedSessions.Count::plus);
    }
}
