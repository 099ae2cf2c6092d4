# Small heaps under load

[`SmallHeaps.java`](../verify/drill/SmallHeaps.java) runs five real servers of 256 MB for twenty minutes, and prints their live heaps.
