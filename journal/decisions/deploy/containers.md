# Starting a cluster in containers

**Status: current.**

## Who creates the cluster?

`hawser init` must run once, on one server. Run again on an empty disk, it starts a second cluster. Containers want to start without anybody's help, and these options were considered. None was tried but the last.

- **Run `init` whenever the first server's folder is empty.** A lost volume looks just like that.
- **A Helm value, or Helm's own flag for a first install.** It stays in the pod's template until somebody remembers to take it out, and tools that only render charts always claim a first install.
- **A Helm hook that fills the first volume.** The hook would have to create the claim, and by default Helm deletes a hook's resource before it runs the hook again.
- **One command by the operator.** Chosen. It leaves a request on the server's own volume and restarts the server, which removes the request and runs `init`. A lost volume takes the request with it. The cost is that the first
  `helm install --wait` would wait for that command.

## A restarted server took 30 s to become ready

In the first rolling restart under Compose, each new container was ready after 29 to 30 s, four times out of four. It had a new IP address, and the other servers' JVMs kept the old one in their cache of names for 30 s.
No transaction failed, but the cluster had only two replicas for that long. Servers now cache no names, and the same restarts took 4 to 6 s. Kubernetes' own DNS has a cache too, whose effect was not measured.
Clients' JVMs belong to their applications and are left alone, as a client has other servers to use meanwhile.

## A health check that could not fail

The Compose file's first health check was a line of bash that began with `exec`. Podman's Docker interface split it at its spaces, so only `exec` ran, and always succeeded. My script believed it, and restarted all three
servers almost at once. The check is now a script in the image, `hawser-ready`.
