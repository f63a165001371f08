# Loading a module from the meta device advances PyTorch's generator

**How it showed.** After `torch.manual_seed(0)`, `torch.rand(1)` gave another number if `sw.torch.load` of a module on the meta device came in between. A module with values changes nothing.

**Cause.** A small weight on the meta device gets its first values from its module's `reset_parameters`, which draws from the global generator, as it would have when the module was built on the CPU.

**What was left open.** Putting the generator back would be worse. Two loads in a row would then start with the same weights, so an ensemble or a series of trials would silently be one model.
Seeding each weight by its name would part only those with different prefixes. It would also change the first values of every seeded program, which on resuming would be warned that its initializers are unused.

A private stream was built, which began at the global generator's state and went on for as long as that had not moved. It kept the first values and parted two loads, but two loads that each
followed `torch.manual_seed(1)` then differed too. No fix that goes by the generator's state can avoid that. If a load leaves the state alone, then the next load sees the same whether or not the seed
was set again in between, and it must repeat the first in one case and differ in the other.

**Test.** `test_such_a_load_leaves_pytorchs_generator_as_it_was`, in `tests/with_torch/test_modules.py`. A fix must also pass `test_two_loads_of_a_module_on_the_meta_device_start_differently`
and `test_a_seed_decides_what_a_module_on_the_meta_device_starts_as`.

**In the end.** The load draws as building the module on the CPU does, so this is a limit. It is among the known gaps, and `test_such_a_load_draws_what_building_the_module_on_the_cpu_does` shows it.
