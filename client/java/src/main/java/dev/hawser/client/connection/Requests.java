package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that await their one reply. Each is repeated in every new session, and after a passing problem. An order is repeated with
 * the last ticket that it was given, by which the cluster carries it out only once.
 */
public final class Requests {

    private final Loop loop;
    private final Connection connection;
    private final Map<Integer, Request> byNumber = new LinkedHashMap<>();

    /** Those that are being repeated since they were answered as unavailable: fetches by their share, and others by their class. */
    private final Map<Object, Set<Request>> inOutage = new HashMap<>();

    private int lastNumber;

    public Requests(Loop loop, Connection connection) {
        this.loop = loop;
        this.connection = connection;
    }

    /**
     * Sends a request, now or once there is a session.
     *
     * @param message makes the request, given its number
     */
    public <R extends ToProcess> Request send(
            IntFunction<ToGateway> message, Class<R> replyType, Consumer<R> onReply, Consumer<Problem> onFailure) {
        lastNumber = lastNumber % Integer.MAX_VALUE + 1;
        Consumer<ToProcess> checked = reply -> {
            ByteReader.require(replyType.isInstance(reply), "a reply does not fit its request");
            onReply.accept(replyType.cast(reply));
        };
        var request = new Request(lastNumber, message.apply(lastNumber), checked, onFailure);
        byNumber.put(request.number, request);
        request.transmit();
        return request;
    }

    public void onWelcome() {
        byNumber.values().forEach(Request::transmit);
    }

    public void onReply(int number, ToProcess reply) {
        Request request = byNumber.get(number);
        if (request != null) {
            request.cancel();
            request.onReply.accept(reply);
        }
    }

    /** Confirms an order, unless its caller has given up. */
    public void onTicket(ToProcess.Ticket given) {
        Request request = byNumber.get(given.request());
        if (request == null) {
            return;
        }
        ByteReader.require(request.message instanceof ToGateway.Order, "a request that is no order is given a ticket");
        if (request.isWanted.getAsBoolean()) {
            request.ticket = given.ticket();
            request.transmit();
        } else {
            request.cancel();
            request.onFailure.accept(new Problem(Problem.Code.UNAVAILABLE, "nobody waits for the order any more"));
        }
    }

    public void onFailed(ToProcess.Failed failed) {
        Request request = byNumber.get(failed.request());
        if (request == null) {
            return;
        }
        if (isPassing(failed.problem())
                && !(request.message instanceof ToGateway.Admin)
                && request.isWanted.getAsBoolean()) {
            request.retryLater(failed.problem());
        } else {
            request.cancel();
            request.onFailure.accept(request.asItsCallerIsTold(failed.problem()));
        }
    }

    /** Tells whether some fetch from the share is waiting for the end of an outage. */
    public boolean cannotFetchFrom(String share) {
        return inOutage.containsKey(share);
    }

    /** Tells the same of adoptions, which all need every group. */
    public boolean cannotAdopt() {
        return inOutage.containsKey(ToGateway.Adopt.class);
    }

    /** Fails the requests that are suspected of having cost a session, so that they don't cost the next one too. */
    public void failIf(Predicate<ToGateway> suspect, Problem problem) {
        for (Request request : List.copyOf(byNumber.values())) {
            if (suspect.test(request.message)) {
                request.cancel();
                request.onFailure.accept(problem);
            }
        }
    }

    /** Tells whether the same request may succeed later. */
    public static boolean isPassing(Problem problem) {
        return switch (problem.code()) {
            case OVERLOADED, UNAVAILABLE, TRY_ELSEWHERE -> true;
            default -> false;
        };
    }

    /** A request that has not been answered. */
    public final class Request {
        private final int number;
        private final ToGateway message;
        private final Consumer<ToProcess> onReply;
        private final Consumer<Problem> onFailure;
        private final Alarm retry = new Alarm(loop, this::transmit);
        private BooleanSupplier isWanted = () -> true;
        private @Nullable Problem lastProblem;
        private @Nullable Slice ticket;

        private Request(int number, ToGateway message, Consumer<ToProcess> onReply, Consumer<Problem> onFailure) {
            this.number = number;
            this.message = message;
            this.onReply = onReply;
            this.onFailure = onFailure;
        }

        /** Has a passing problem fail it too, once nobody wants the answer. */
        public Request retryOnlyWhile(BooleanSupplier condition) {
            isWanted = condition;
            return this;
        }

        /** Stops repeating it. A reply that still comes is ignored. */
        public void cancel() {
            retry.cancel();
            byNumber.remove(number);
            if (lastProblem != null) {
                inOutage.computeIfPresent(subject(), (unused, all) -> all.remove(this) && all.isEmpty() ? null : all);
            }
        }

        private Object subject() {
            return message instanceof ToGateway.Fetch fetch ? fetch.share() : message.getClass();
        }

        /** Says, for people, why there is no answer yet. */
        public String obstacle() {
            if (!connection.isAnswering()) {
                return withDoubt(connection.trouble().text());
            }
            return withDoubt(
                    lastProblem == null ? "The cluster has not answered; check its status." : lastProblem.text());
        }

        /** Each gateway judges rights alone, and another may have accepted a copy of a confirmed order. So that is no refusal. */
        private Problem asItsCallerIsTold(Problem problem) {
            if (ticket != null && problem.code() == Problem.Code.FORBIDDEN) {
                return new Problem(Problem.Code.UNAVAILABLE, withDoubt(problem.text()));
            }
            return isPassing(problem) ? new Problem(problem.code(), withDoubt(problem.text())) : problem;
        }

        private String withDoubt(String text) {
            return ticket == null ? text : text + " (The order may have been carried out, or may still be.)";
        }

        private void retryLater(Problem problem) {
            lastProblem = problem;
            if (problem.code() == Problem.Code.UNAVAILABLE) {
                inOutage.computeIfAbsent(subject(), unused -> new HashSet<>()).add(this);
            }
            long pauseMicros = connection.tuning().silence().repeatMicros();
            retry.ringBy(loop.nowMicros() + pauseMicros + loop.random().nextLong(pauseMicros));
        }

        private void transmit() {
            retry.cancel();
            connection.send(ticket == null ? message : new ToGateway.Confirm(ticket, (ToGateway.Order) message));
        }
    }
}
