"""Unpacks a sample from a WebDataset shard, which is its run of tar entries, headers included."""

import io
import posixpath
import tarfile


def fields(sample: bytes) -> dict[str, bytes]:
    """Splits a sample from a tar shard by extension: `{"jpg": b"...", "cls": b"3"}`.

    As in WebDataset, the extension is all that follows the first dot of the file's name, in lower case.
    """
    found, stem = {}, None
    padded = sample + bytes(-len(sample) % tarfile.BLOCKSIZE)
    try:
        with tarfile.open(fileobj=io.BytesIO(padded), mode="r:") as entries:
            for entry in entries:
                if entry.isfile() and (file := entries.extractfile(entry)):
                    path = posixpath.normpath(entry.name)
                    # Leading dots are the stem's.
                    _, dot, extension = posixpath.basename(path).lstrip(".").partition(".")
                    stem = stem or path.removesuffix(dot + extension)
                    # Entries that are no data, such as macOS's `._0.jpg`, may lie between the sample's own.
                    if dot and path == stem + dot + extension:
                        found[extension.lower()] = file.read()
    except tarfile.TarError as error:
        raise ValueError(
            f"this sample is not from a tar shard ({error}); use its bytes as they are, or `row` for a row"
        ) from None
    return found
