# The Java client dials only the first address of a host name

Reports: none. Harm: broken promise. State: no bug.

**Found by** a tester of the clients, by reading.

**How it showed.** It did not. `BackgroundResolver` does give only the first address, at each dial.

**Cause.** No document promises more. Each `host:port` names one gateway, and a program outlives it by being given several, or by those that the cluster tells it of. The Helm chart's documented names each have one address for a family: those of the pods, and the service with a cluster IP.
A name that lists several gateways would count as the first of them, so list them one by one.

**Review.** A tester agrees that no promise is broken. A real Java process could not connect by a name whose first address was dead and whose second was a live server, and said "Connection refused". It connected when the order was the reverse, when a second name was given, and by a `localhost` that had both `::1` and `127.0.0.1`. A search of the documents found none that offers one name for several gateways: the operations guide says to give the addresses of all, and the chart's notes list the pods. Kubernetes was not run.
