package dev.hawser.net.channel;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Asks the system's resolver, which blocks, on threads that exist only while there are names to look up.
 *
 * <p>It is not one of Netty's resolvers. Those listen for their loop's end, which starts a thread that outlives the last client.
 */
final class BackgroundResolver {
    private static final Map<InetSocketAddress, Integer> FAILURES = new ConcurrentHashMap<>();
    private static final int THREADS = 4;
    private static final int MAX_WAITING = 4096;
    private static final Executor POOL = newPool();

    private final EventExecutor loop;
    private final Executor lookUps;

    BackgroundResolver(EventExecutor loop) {
        this(loop, POOL);
    }

    BackgroundResolver(EventExecutor loop, Executor lookUps) {
        this.loop = loop;
        this.lookUps = lookUps;
    }

    /** Has the next connection to a name try the next of its addresses. */
    static void onFailure(InetSocketAddress named) {
        FAILURES.merge(named, 1, Integer::sum);
    }

    private static Executor newPool() {
        var pool = new ThreadPoolExecutor(
                THREADS,
                THREADS,
                1,
                TimeUnit.MILLISECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING),
                new DefaultThreadFactory("hawser-dns", true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    Future<InetSocketAddress> resolve(InetSocketAddress named) {
        InetAddress known = named.isUnresolved()
                ? NetUtil.createInetAddressFromIpAddressString(named.getHostString())
                : named.getAddress();
        if (known != null) {
            return loop.newSucceededFuture(new InetSocketAddress(known, named.getPort()));
        }
        Promise<InetSocketAddress> promise = loop.newPromise();
        try {
            lookUps.execute(() -> lookUp(named, promise));
        } catch (RejectedExecutionException tooMany) {
            promise.setFailure(tooMany);
        }
        return promise;
    }

    private void lookUp(InetSocketAddress named, Promise<InetSocketAddress> promise) {
        try {
            InetAddress[] all = InetAddress.getAllByName(named.getHostString());
            InetAddress next = all[Math.floorMod(FAILURES.getOrDefault(named, 0), all.length)];
            answerOnLoop(() -> promise.trySuccess(new InetSocketAddress(next, named.getPort())));
        } catch (UnknownHostException unknown) {
            answerOnLoop(() -> promise.tryFailure(unknown));
        }
    }

    /** Completing the promise from here would have Netty log a stack trace, if the loop has shut down meanwhile. */
    private void answerOnLoop(Runnable answer) {
        try {
            loop.execute(answer);
        } catch (RejectedExecutionException shutDown) {
            // The loop has closed the channel that was waiting.
        }
    }
}
