# Class labels

**The problem.** A label in torchvision's `ImageFolder` is the rank of a file's top folder among all of them. A worker sees only its own keys, and may hold no sample of
a rare class, so trainers that numbered the folders themselves would disagree, with no error. A model also needs the number of classes before the first epoch.

| option | why not |
|---|---|
| put the label in front of each sample's bytes | a sample would no longer be its file, and trainers would still lack the names |
| trainers list the corpus | they may have no access to it, and it is the narrow link that we are sparing |
| trainers gather their keys' folders among themselves | needs a process group, and an epoch before the model is built |
| **the names go with the job's spec** | they cost every worker their bytes once: 10 kB for ImageNet |

The names follow from the keys, so they are not in the job's id. A corpus with a folder for each sample would send each worker a list as long as the corpus, so there is a limit
that grows slowly with the samples. Past it there are no classes, and only `ImageFolder` complains.

torchvision passes over files that do not end like images. We do not, since which samples are the corpus must not depend on how a trainer reads them.
