"""The Hugging Face Trainer on the digits, through reshuffle. Run it again to resume.

docs/transformers.md has the commands.
"""

import torch
from common import BATCH, SAVE_EVERY_STEPS, accuracy, decode, make_model, make_optimizer, make_parser
from transformers import TrainingArguments

import reshuffle.torch
from reshuffle.transformers import Trainer, last_checkpoint  # reshuffle


class Classifier(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.model = make_model()

    def forward(self, images, labels):
        return {"loss": torch.nn.functional.cross_entropy(self.model(images), labels)}


def to_features(key, sample):
    image, label = decode(key, sample)
    return {"images": image, "labels": label}


def main():
    options = make_parser(__doc__).parse_args()
    dataset = reshuffle.torch.Dataset(tail="pad", transform=to_features, elastic=True)  # reshuffle

    classifier = Classifier()
    arguments = TrainingArguments(
        options.output,
        use_cpu=not torch.cuda.is_available(),
        num_train_epochs=options.epochs,
        per_device_train_batch_size=BATCH,
        dataloader_num_workers=1,
        save_steps=SAVE_EVERY_STEPS,
        save_total_limit=2,
    )
    trainer = Trainer(
        classifier, arguments, train_dataset=dataset, optimizers=(make_optimizer(classifier), None)
    )
    trainer.train(resume_from_checkpoint=last_checkpoint(options.output))
    trainer.accelerator.print(f"accuracy {accuracy(classifier.model, options.digits):.3f}")


if __name__ == "__main__":
    main()
