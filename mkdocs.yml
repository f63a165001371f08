site_name: Stepwise
site_description: A distributed engine for stateful dataflow graphs, where every step is a transaction
strict: true
use_directory_urls: false
hooks: [scripts/docs_hooks.py]

# The hooks write reference/, and list under "More" any page of docs/ that is not named here.
nav:
  - Overview: index.md
  - Learn: [concepts.md, tutorial.md, pytorch.md, own-code.md, a-week.md, from-tensorflow.md, data.md, evaluating.md, nights.md, serving.md, warm-starts.md, keyed-tables.md, large-tables.md, half-precision.md, delay.md, onnx.md, glossary.md]
  - Rely on: [promises.md, testing.md]
  - Operate: [launching.md, plain-machines.md, checkpoints.md, monitoring.md, failures.md, runbook.md, sharing.md, bulk-data.md, scaling.md]
  - Measured: [performance.md, placement.md, kernels.md, real-machines.md, bad-night.md]

validation:
  links: {anchors: warn}

theme:
  name: material
  font: false
  features: [content.code.copy, navigation.sections, navigation.footer]
  palette:
    - {media: "(prefers-color-scheme: light)", scheme: default, primary: teal}
    - {media: "(prefers-color-scheme: dark)", scheme: slate, primary: teal}

markdown_extensions:
  - admonition
  - pymdownx.superfences
  - toc: {permalink: true, toc_depth: 3}

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            filters: ["!^_", "^__call__$"]
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_root_heading: true
            show_root_full_path: false
            show_signature_annotations: true
            show_source: false
