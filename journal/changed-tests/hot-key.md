# The test of Node's shortcuts waits for a settled cluster

`hot-key.test.ts` failed once on a very busy machine, with three of its six processes on shortcuts. It gives all six a gateway other than the leader's server, and three is what a move of the lead to one of those gives. We did not see the move in a log. The test now reads the leader once `status` says that the cluster is settled. Its demands are the same.
