# A web server with a short queue

## The problem

A tester of stores found that four senders took over a minute to index 1,120 loose objects on WsgiDAV.

That server keeps ten connections open, and lets five more wait to be accepted. The kernel drops the rest, which are tried again after 1, 3 and 7 s. It counted 10,563 such drops. With a queue of 4,096 and no other change, it counted none, and the launch took 15 s.

## What was tried

Each design lets only a window of requests wait for a web server. The window shrinks if replies end their connections, and one takes a second longer than others. Cells are seconds until the command starts, in single runs on three busy cores.

| | four machines | one |
|---|---|---|
| no window | 119, 97 | 43 |
| it is halved, and grows with each reply | 83 | 24 |
| it is quartered, and doubles in 5 s (`957fdf84`) | 71 | 23 |
| it begins at 8 (`2dff6a7c`) | 54 | 55 |
| and grows slowly once a server has ended many connections (`9b46a611`) | 42 | 35 |

The last three had automatic senders that no longer list the corpus, so not all of their gain is the window's.

**It was taken out again.** The best is still three times slower than a longer queue. And a dropped connection looks like any reply that is a second late, since `object_store` does not show how long connecting took.
By our estimate, a server that keeps no connections and is late with one reply in a hundred would be held to two or three requests, where it now gets 512.

A limit on connections that are being opened would need no guess. It takes an HTTP client of our own under `object_store`, with all of its settings for proxies and certificates.
