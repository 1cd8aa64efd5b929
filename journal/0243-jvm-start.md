# 0243: Class archives are an option

A `solve` of only 1,000 agents takes 53 s of CPU, nearly all of it class loading and compilation in five JVMs.

| option | CPU of that `solve`, s | a replica's main thread, s | cost |
| --- | --- | --- | --- |
| None | 53-55 | 3.1-3.3 | |
| One static archive from class lists, also for the launcher | 44 | 1.3 | A training run, 15 s and 96 MB |
| **A dynamic archive per subcommand** | 43 | 1.7 | 5.6 s and 112 MB |
| The same, with four times the compile thresholds | 40 | 1.7 | Event loops 30% slower; rejected |

The dynamic archives were first written by every `solve` that found none. That made the first `solve` of a build 5.6 s slower, to
save under 2 s in each later one, so it is now `--archive-classes`.

`-XX:+AutoCreateSharedArchive` would need less code, but writes at every exit. A child would then outlive its killed launcher by
seconds, while its temporary directory is being deleted.

The default metaspace threshold caused two full collections per JVM, of 0.8 s each at the hosts of 200,000 agents. It is raised.
