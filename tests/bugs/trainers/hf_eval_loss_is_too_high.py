"""docs/validation.md: with the Hugging Face Trainer each sample of the split counts "exactly once".

For a language model, the Trainer has already scaled each rank's loss by its share of the step's tokens. We
weigh it by its samples again, so wherever ranks' batches differ in size eval_loss comes out too high, by more
the fewer samples a rank has.

Cause: transformers.py:117-122 takes every loss for a mean over the rank's own batch, also under
average_tokens_across_devices.
"""

import _rig

HELD_OUT = 20 if _rig.CONTROL else 22


def evaluate(sockets):
    import torch
    import transformers

    import reshuffle.torch
    from reshuffle.transformers import Trainer

    def tokenize(key, sample):
        seed = torch.Generator().manual_seed(_rig.decode(key, sample)["x"])
        tokens = torch.randint(50, (8,), generator=seed)
        return {"input_ids": tokens, "labels": tokens}

    torch.manual_seed(0)
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=50, **sizes)).eval()
    tokens = torch.stack([tokenize(f"{number}.bin", b"")["labels"] for number in range(HELD_OUT)])
    split = reshuffle.torch.ValidationDataset(sockets[0], transform=tokenize)
    trainer = Trainer(model, _rig.hf_arguments(per_device_eval_batch_size=2), eval_dataset=split)
    return trainer.evaluate()["eval_loss"], model(input_ids=tokens, labels=tokens).loss.item()


def main():
    with _rig.job(20, held_out=HELD_OUT) as sockets:
        reported, exact = _rig.on_ranks(4, evaluate, sockets)[0]
    if abs(reported / exact - 1) > 0.002:
        return f"eval_loss is {reported:.4f}, and the split's loss is {exact:.4f}"


_rig.run(main)
