package dev.hawser;

import dev.hawser.client.ClientSettings;
import dev.hawser.client.ClientTuning;
import dev.hawser.client.Connector;
import dev.hawser.net.ClientExecutors;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The settings of a connection. Each method rejects a bad value at once. Not for use by several threads. */
public final class HawserBuilder {
    private final List<String> addresses;
    private Duration deadline = Duration.ofSeconds(10);
    private Duration connectTimeout = Duration.ofSeconds(10);
    private Supplier<String> token = () -> "";
    private boolean hasToken;
    private boolean tls;
    private @Nullable Path trustedCertificates;
    private final List<OutcomeListener> outcomeListeners = new ArrayList<>();
    private Executor executor = ClientExecutors.forWork();
    private boolean learnsGateways = true;
    private boolean takesShortcuts = true;
    private boolean operator;

    HawserBuilder(String addresses) {
        this.addresses = Arrays.stream(addresses.split(",", -1))
                .map(address -> requireAddress(address.strip()))
                .toList();
    }

    /** Sets how long a transaction or other call may take, reruns included. The default is 10 seconds. */
    public HawserBuilder deadline(Duration deadline) {
        this.deadline = requirePositive(deadline, "deadline");
        return this;
    }

    /** Sets how long {@link #connect} tries. The default is 10 seconds. Later reconnects never give up. */
    public HawserBuilder connectTimeout(Duration timeout) {
        this.connectTimeout = requirePositive(timeout, "connect timeout");
        return this;
    }

    /**
     * Sets the source of signed access tokens. It is asked for each new connection, and again before a token expires.
     * It may be called on any thread, and should answer at once.
     */
    public HawserBuilder token(Supplier<String> token) {
        this.token = Objects.requireNonNull(token);
        this.hasToken = true;
        return this;
    }

    /**
     * Never dials a gateway that was not given, as is right behind a proxy. By default, the cluster's other gateways are
     * tried when all the given ones fail.
     */
    public HawserBuilder onlyGivenAddresses() {
        // Off by default, so that a process outlives the gateways that it was given. It spares the dials to addresses
        // that cannot be reached; that gain was not measured. Turn it on behind a proxy. No journal entry is about this
        // switch; journal/decisions/gateway/gateway-affinity.md tells how gateways are chosen.
        this.learnsGateways = false;
        return this;
    }

    /**
     * Keeps to one connection. By default, a process that contends for a hot object opens further ones, to the servers
     * of the object's replicas, which shortens the wait for everybody who queues for it.
     */
    public HawserBuilder withoutShortcuts() {
        // Off by default, as a hot object is slower without shortcuts: in one noisy run its commits took 16.5 ms at the
        // median, against 11.1 (journal/decisions/client/shortcut.md). It saves those connections and the entries that
        // arrive twice; that gain was not measured on real servers. Turn it on if a process may have only one
        // connection.
        this.takesShortcuts = false;
        return this;
    }

    /**
     * Connects as an operator's tool does, which takes the admin right. A gateway then answers even while it can reach
     * no group, and lets the client open every share. Applications should not use it: such a client stays with a
     * gateway that is cut off, and with over 4,096 shares open it cannot reconnect.
     */
    public HawserBuilder asOperator() {
        // Off by default, as it takes the admin right and gives up leaving a gateway that is cut off. It gains answers
        // during an outage, and any number of shares: a backup of 100,000 empty ones took 8.7 s
        // (journal/decisions/cli/backup.md). Turn it on only in tools that inspect, mend or back up a cluster.
        this.operator = true;
        return this;
    }

    /** Uses TLS, and trusts the authorities that the JVM trusts. */
    public HawserBuilder tls() {
        // Off by default, as it needs a cluster with certificates. It gains privacy and lets a token be sent; that gain
        // was not measured. Turn it on for a secured cluster whose authority the JVM trusts. Its cost is in
        // journal/runs/0.2.0/cost-of-tls.md.
        this.tls = true;
        return this;
    }

    /** Uses TLS, and trusts only the certificates in a PEM file. */
    public HawserBuilder trust(Path certificates) {
        if (!Files.isReadable(certificates)) {
            throw new IllegalArgumentException("Cannot read " + certificates
                    + ". Name a PEM file with the certificate of the cluster's authority.");
        }
        this.trustedCertificates = certificates;
        return tls();
    }

    /**
     * Sets where the bodies of asynchronous transactions run, and where futures complete. The default is a pool of the library's own, with a
     * thread for each core and more in place of those that block. An idle connection's thread also serves it, and is replaced
     * if a task blocks. Do not share one of your own with watchers that may block. {@code
     * Runnable::run} runs all that within the connection's own work, where it must be brief. A transaction that
     * still waits for the executor a second after its deadline is ended on a thread of the library's.
     */
    public HawserBuilder executor(Executor executor) {
        this.executor = Objects.requireNonNull(executor);
        return this;
    }

    /** Adds a listener that is told how every transaction ends, before its caller is told. */
    public HawserBuilder onOutcome(OutcomeListener listener) {
        outcomeListeners.add(Objects.requireNonNull(listener));
        return this;
    }

    /**
     * Connects, blocking until a gateway answers.
     *
     * @throws UnavailableException if none answers within the connect timeout
     * @throws AccessDeniedException if the cluster rejects the token
     * @throws IllegalStateException if there is a token and no TLS
     */
    public Hawser connect() {
        if (hasToken && !tls) {
            throw new IllegalStateException(
                    "A token is sent only over TLS. Name the cluster's authority with 'trust', or ask for 'tls'. "
                            + "A cluster without security needs no token.");
        }
        return Connector.connect(
                new ClientSettings(
                        addresses,
                        deadline,
                        connectTimeout,
                        token,
                        tls,
                        trustedCertificates,
                        executor,
                        ClientExecutors.forBlocking(),
                        ClientExecutors.forFolds(),
                        learnsGateways,
                        takesShortcuts,
                        operator,
                        ClientTuning.DEFAULT),
                List.copyOf(outcomeListeners));
    }

    static Duration requirePositive(Duration duration, String what) {
        if (duration.isNegative() || duration.isZero()) {
            throw new IllegalArgumentException("The " + what + " must be longer than zero, not " + duration + ".");
        }
        return duration;
    }

    private static String requireAddress(String address) {
        int colon = address.lastIndexOf(':');
        String digits = address.substring(colon + 1);
        int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
        if (colon < 1 || port < 1 || port > 65_535 || address.contains("/")) {
            throw new IllegalArgumentException("'" + address
                    + "' is not a gateway's address. Write host:port, with commas between several, "
                    + "as in \"port-1:7400,port-2:7400\".");
        }
        return address;
    }
}
